# A pipe of two files counts beside them

**Found by.** An independent tester of the stated limits, a model.

**How it showed.** One peer named two lanes, and another piped in both. 20,000 reads were assembled for 10,000.

**Cause.** Only the sums of whole sources were compared.

**Fix.** A pipe is [searched for the first reads of every other source](../knowing-a-source-by-its-reads.md). They are searched for the pipe's too, since a tester of this fix, a model, piped in the second lane of a joined file.

**Test.** `a_pipe_that_joins_files_which_another_host_names_is_refused`.

**Cost.** One more pass over all batches of a job with a pipe of `--peers`.
