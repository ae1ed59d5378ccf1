# Final measurements

Commit `0e9579a` against `baseline` (`cfd9efd`), in turns, on fresh and otherwise idle virtual machines of 32 AMD EPYC
cores. The inputs are the yardstick's, on tmpfs. Times are from launch to exit, and every run that was made is here.

## `wheat` 100 Mb, seed 23

Scratch is on tmpfs. Each cell has wall seconds / CPU seconds / GB. Our memory is the sum of the nodes' peaks; files on
tmpfs are counted for neither tool. The medians leave out the warm-up.

| | Warm-up | Run 1 | Run 2 | Run 3 | Median, s |
|---|---|---|---|---|---|
| `baseline` | 3.36 / 80.9 / 5.91 | 3.10 / 76.8 / 5.85 | 2.99 / 74.9 / 5.85 | 3.11 / 78.5 / 5.89 | 3.10 |
| `0e9579a` | 3.41 / 82.6 / 5.94 | 2.83 / 71.0 / 5.89 | 3.11 / 77.8 / 5.87 | 3.06 / 74.9 / 5.83 | 3.06 |
| Cuttlefish 3.1.0 | 19.7 / 265 / 1.79 | 19.4 / 258 / 1.79 | 20.8 / 269 / 1.79 | 18.6 / 248 / 1.79 | 19.4 |
| 16 nodes | 2.81 / 68.3 / 6.11 | 2.63 / 64.6 / 6.15 | 3.70 / 84.7 / 6.11 | 3.02 / 73.5 / 6.14 | 3.02 |
| 16 nodes, one killed | 3.20 / 79.1 / 5.74 | 3.17 / 78.8 / 5.76 | 3.84 / 96.2 / 5.76 | 3.50 / 88.8 / 5.77 | 3.50 |
| No `--min-count` | 2.79 / 68.1 / 5.91 | 2.45 / 62.3 / 5.83 | 2.78 / 70.3 / 5.84 | 2.94 / 72.9 / 5.85 | 2.78 |
| Default assembly | 10.7 / 267 / 9.94 | 9.75 / 241 / 10.92 | 11.4 / 278 / 10.96 | 11.0 / 270 / 11.26 | 11.0 |

All runs in the four rows of ours with `--min-count 2` equal the reference: the SHA-256 of `contigs.fa` and
`spectrum.tsv` together begins `938b0250c2842df0`. The last two rows were not compared with it. Each gave the same bytes
in all four runs (`2bb1e9139385f0a0` and `6e718358fbb19288`).

The killed node is not the leader. It gets SIGKILL and loses its folder after 80% of the time that counting took in the
undisturbed run just before, and each report shows the loss during counting. Its memory is missing from the sum.

    reads wheat 100 23 in
    thresh reference --unitigs -k 31 --min-count 2 -o ref in/*.fq
    thresh assemble --unitigs -k 31 --min-count 2 --nodes 8 --threads 4 -o out in/*.fq
    cuttlefish build --read -k 31 -c 2 -t 32 -l reads.list -w . -o out
    thresh assemble --unitigs -k 31 --min-count 2 --nodes 16 --threads 2 --log debug -o out in/*.fq
    thresh assemble --unitigs -k 31 --nodes 8 --threads 4 -o out in/*.fq
    thresh assemble --nodes 8 --threads 4 -o out in/*.fq

They were run and timed by `bench/timing/tools.py`, and the kill is `Loss("count", 0.8)` of `bench/timing/losses.py`.

## A thousand nodes: `wheat` 500 Mb, seed 1

State is on ext4. All three runs equal the reference's digest, `3eeef0f0fcc736ccf7f1abf78a5c45da`, which was made earlier.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Largest peak of any process, MiB | 93.9 | 81.8 | 89.7 |
| Wall, s | 36.1 | 25.8 | 26.6 |
| User / system CPU, s | 423 / 618 | 412 / 300 | 425 / 312 |
| Largest send buffer, MiB | 7.75 | 7.74 | 7.75 |

    reads wheat 500 1 I/wheat500
    bench/scale/scale.py --inputs I --scratch S --megabases 500 --nodes 1000 curve

## Against MEGAHIT: `wheat` 5 Mb, seed 23

Wall / CPU seconds, with output on tmpfs and no warm-up. All six runs of ours equal `thresh reference`.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `megahit -t 32 -1 ... -2 ...`, version 1.2.9 | 52.0 / 1,296 | 50.0 / 1,279 | not run |
| `thresh assemble --nodes 8 --threads 4` | 1.19 / 13.3 | 1.11 / 13.6 | 1.07 / 12.9 |
| `thresh assemble` | 1.13 / 13.5 | 1.08 / 13.5 | 1.11 / 12.5 |

## Against the bars

| | Measured | Bar |
|---|---|---|
| Faster than Cuttlefish | 6.3 times, on 0.29 of its CPU time | 3 |
| Memory of `--unitigs`, bytes an input base | 1.47 | 2 |
| Memory of the default assembly, bytes an input base | **2.74** | 2, if it is held to the same |
| Losing one node of 16 | 1.16; run by run 1.21, 1.04, 1.16 | 1.5 |
| The default against `--unitigs -k 31` | 4.0; run by run 4.0, 4.1, 3.7 | 6 |
| The default against MEGAHIT's | 1/46; our slowest against its fastest 1/42 | 1/20 |
| Largest node of 1,000, MiB | 93.9 at worst | 96 |

- **No gain on `baseline` shows.** The median is 1% lower, and inside the baseline's range. The 5% in `speed.md` was not
  reproduced.
- **These times are longer than those in `speed.md`**, 3.06 s against 2.14, but so are the baseline's (3.10 against 2.42)
  and Cuttlefish's (19.4 against 15.4). The machine and the seed both differ. The lead over Cuttlefish is 6.3 here and was 7.2.
- **The peak at 1,000 nodes has little room.** It was 90.0, 97.4 and 97.7 MiB before ties went to the last rank
  (`thousand-nodes.md`). The runs now span 12 MiB and the worst is 2 MiB under the bar, so another may well pass it.
