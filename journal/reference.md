# The reference

It must be plain, share none of the cluster's machinery, and still do 500 Mb at 40x on one machine. I built one design,
and it was enough: count each k-mer in ordinary hash maps, sort the ends of the solid k-mers by junction, and walk. The
same sort and walk join unitigs again after rescue and cleaning, and give the graph's links.

`--unitigs` at min-count 2, on a busy machine; single runs:

| Input | k | Distinct k-mers | Threads | Wall s | CPU s | Peak GB |
|---|---|---|---|---|---|---|
| `wheat`, 100 Mb | 31 | 169M | 16 | 33 | 394 | 6.9 |
| | 63 | | 16 | 44 | 518 | 16.9 |
| | 127 | | 16 | 35 | 384 | 16.8 |
| `thresh simulate`, 500 Mb, made in memory | 31 | 870M | 12, at low priority | 693 | 3,016 | 28.4 |

The default's three rounds at 100 Mb took 38 GB, because rescue keeps the singletons during the walk. So the default at
500 Mb will not fit in 128 GB; that would need counting in passes. On `wheat` at 2 Mb, the spectrum and the unitigs
agree with KMC and BCALM 2 at k=31 and 63.

## Less memory, for a large k

At k=103 a k-mer is four words. The reference now counts in passes, keeps sorted lists in which a singleton has no count,
and pairs up the ends of k-mers an eighth at a time. The default assembly of 100 Mb takes 79 s and 21.6 GB on 32 cores,
where `1e8ecc8` took 38 GB. In proportion, 500 Mb would fit in 128 GB, but that has not been run.
