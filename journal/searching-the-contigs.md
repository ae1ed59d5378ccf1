# One search for missing k-mers and held sequences

## The problem

Since every trusted k-mer must be written, `spell` took 10.9 s instead of 2.5 at 1.5 Gb. And the search for short alternates that a contig holds used a bitmap of 4.2 million bits,
which would have been 96% full at 16 Gb.

These are the CPU seconds and the megabytes sent for `plant` at 60 Mb on 8 nodes, in one run each on a busy machine. The files are the same.

| | Before | After |
|---|---|---|
| Held sequences | 0.7 s, 19 MB, 5 steps | 0.02 s, 1 MB, 1 step |
| Missing k-mers of the last round | 2.0 s, 101 MB | 1.5 s, 100 MB |
| Missing k-mers of the earlier round | 3.1 s, 234 MB | 2.3 s, 224 MB |
| All steps up to the sorted contigs | 18 | 10, or 8 after a single round |

## What was kept

**Held sequences are found by the same join** (`7c94669d`). A k-mer of a contig's own unitig can be in another contig only between that one's visits, and those k-mers are sent anyway.
So each sequence adds one question, and the seeds of all contigs and the bitmap are gone. A contig that visits no unitig, as long reads can make one, has no such k-mer. Then the visits are sent too.

Sizing the bitmap by the number of alternates was the plan. At 16 Gb it would take 100 MB on every node.

**Runs are cut with vectors.** The least rank of each window comes from six passes that each double the span, and a run is a stretch of equal least ranks, so no position is tracked.

**A bucket probes its table once for each k-mer,** with the marks in the slots and the slots prefetched. A crowded bucket used to go through all its written k-mers once for every 260,000 kept ones,
which is quadratic in the copies of a transposon. It now takes a larger table from the pool, and falls back on parts only if that is refused.

## It is not nearly free

The last round's join handles about 60 million k-mers. Their digests alone take 2.3 to 2.9 ns each in short runs, as measured in a program of its own, and another arrangement of that loop gained at most a fifth.
With a probe at 2.5 ns and 3 million records at 110 ns, the floor of this design is about 0.9 s, with the checksums. That is 0.35 CPU seconds for each Gbase of reads, against 0.6 now.

Most of the regression is the earlier round's join, for which every k-mer of every contig must travel. A job of one round does not have it. These were considered for it, and not built:

| | |
|---|---|
| A filter of the kept minimizers on every node | In a polyploid about half of the written runs would pass. Where few would, the genome is small or the filter is not |
| Fingerprints first, and bases only where both sides have one | Halves the bytes at best, and keeps the cost for each record |
| Comparing whole runs around their minimizer | Quadratic in a repeat, and what lies between visits is mostly repeats |
