# Very deep long reads in a pipe exceed `--memory` (open in part)

**Found by.** It had been a stated limit. The developer of the readers, a model, measured it.

**How it showed.** One node in the least memory got pairs of a plant of 4 Mb, and 2.4 Gb of Nanopore reads through a pipe. It took 77M of its 56M, warned of that, and succeeded.

**Cause.** All the reads that are placed in one chunk of the contigs are in memory together, while pieces are cut and joins are chosen. That grows with the depth, which was 600x here.
The least memory has room for it only under `--long-reads`, by the size of a file.

**What was tried.** The first guess was the write buffers of the hits, which grow with the amount of reads. Those now [spill in groups](survivors-of-an-evaluation-exceed-their-memory.md), and the case still took 76M.
Stacks at each new peak showed under 59M while the reads were placed, 61M in cutting, 70M in choosing and 77M in asking for the gaps. With 1 Mb, 50x keeps the limit of 55M, 900x takes 64M and 1,200x takes 72M.

**Fix.** Beyond 32x, the contigs are sorted into as many more chunks as the reads are deeper. A plant of 1 Mb at 1,200x then takes 52M for 71M, of 55M. Its contigs are the same.

**Test.** `long_reads_that_are_a_thousand_deep_in_a_pipe_keep_within_the_least_memory`.

**Cost.** More and smaller tasks for deep reads. That case took 33 s of processor time for 31 s, in one run each.

**What is left.** A chunk has at least one contig, so one contig of 3 Mb at 800x takes 79M of 63M in a build for tests. At 50x it keeps the limit. The rule that cuts a contig would have to take its reads in parts, and
using only some of them would change the contigs. [The script](../../tests/known/genomes/very-deep-long-reads-in-a-pipe-exceed-memory.py) is expected to fail.
