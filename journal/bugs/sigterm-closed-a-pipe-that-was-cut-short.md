# After SIGTERM, a job assembled a pipe that had been cut short

**Found by.** An independent check, within an hour of the change that caused it. No release had it.

**How it showed.** A host that piped reads into its node got SIGTERM, in both processes. The job published the contigs of half of the reads, and exited with 0.

**Cause.** A node now outlives that signal [to hand its batches over](../elastic-team.md#leaving). So it saw the end of the pipe, and closed the stream.

**Fix.** At the end of a pipe, a node waits 0.1 s, and does not pass that end on if the signal has come. A producer that ends longer before its node
is signalled still looks complete, as it always has. Holding back only the closing was tried first. The short last batch was then saved, and the whole reads were refused at the resume.

**Test.** `the_end_of_a_terminated_nodes_pipe_is_not_the_end_of_its_reads`.
