# Index reads in a pipe were taken for mates

**Found by.** An independent tester of the connectors, a model.

**How it showed.** `-2 <(cat umis.fq)` gave pairs of a read and a UMI with exit 0. The same file by its name was refused.

**Cause.** Only regular files were looked at, before the job began.

**Fix.** The first batch of two pipes is held against the same rule, as [that of an interleaved lane](interleaved-spots-are-paired-with-their-index-reads.md) is.

**Test.** `index_reads_in_a_pipe_are_no_mates`.

**Cost.** `count` and `evaluate` need `--single` for such pipes.
