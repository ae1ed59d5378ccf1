# Long reads in a pipe exceed `--memory` (open)

**Found by.** It had been a stated limit. The developer of the readers, a model, measured it.

**How it showed.** One node in the least memory got pairs of a plant of 4 Mb, and 2.4 Gb of Nanopore reads through a pipe. It took 77M of its 56M, warned of that, and succeeded. With 0.8 Gb in a file among READS, it took 61.8M of 62M.

**Cause.** By reading, the hits of long reads fill a bucket for every two megabases, and each needs a buffer. The least memory allows for those only under `--long-reads`, and by the size of a file.

**What was tried.** Buckets that are too many for the pool now [spill in groups](survivors-of-an-evaluation-exceed-their-memory.md). This case has not been measured since.

**Test.** None, since the case takes gigabytes of reads and minutes.
