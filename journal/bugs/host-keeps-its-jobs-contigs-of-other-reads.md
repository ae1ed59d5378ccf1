# A host kept the contigs that its job had made of other reads

**Found by.** Two developers, each while reading the code.

**How it showed.** A job of `--peers` had lost node 0, and had published in the OUT of node 1. A file was edited so that it kept
its size and both ends, and the saved batches were lost. The job was run again, read the file anew, and published other contigs on
node 0. Node 1 exited with 0, and its OUT still held the old ones. That happened on kept state with `--force` on node 1 alone,
and without any `--force` after a kill between publishing and clearing away.

**Cause.** A result was taken for the job's by its id, which covers only the size and the ends of each file. The id cannot cover
more, since nodes need it before the reads are in. [The swap](swap-mixes-two-assemblies-with-one-id.md) had been mended for
this, but not the hosts that publish nothing.

**Fix.** The receipt and the news of success both carry the digest of all batches, by which checkpoints are keyed too. A result
stays in a node's OUT only if its id and that digest agree. Otherwise it is removed if it was there when the command began, and the
node fails if it has appeared since.

**Test.** `a_forced_host_does_not_keep_contigs_of_other_reads_that_have_the_id_of_the_new_ones` and
`a_host_that_was_killed_after_publishing_does_not_keep_its_contigs_once_the_job_has_other_reads`. Without the fix, all nodes
exited with 0 in both, and the old contigs stayed.

**Cost.** The receipt and the news of success have one more field.

**Independent check.** A serving job had published on two hosts, and was run again after its file was edited and its batches were lost. The
second host's old contigs were gone when the job ended, also if that host had been paused meanwhile, and they stayed if the file was
unchanged.

**While it serves.** The old contigs stayed until the job was stopped. Each member now removes them as soon as its team has confirmed the new ones, if they are the very result that it began with:
`a_host_does_not_keep_such_contigs_while_the_job_serves`.
