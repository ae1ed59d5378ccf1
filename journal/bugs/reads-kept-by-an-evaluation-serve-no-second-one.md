# Under srun, reads that an evaluation had kept served no second one

**Found by.** A tester of the fix to [the choice of kept reads](evaluate-under-srun-takes-an-earlier-samples-kept-reads.md), which had caused it.

**How it showed.** An assembly was evaluated with `--keep-state`, and the file of reads was deleted. A second evaluation into another OUT could not find the file.

**Cause.** Only the job that had made the assembly was taken up.

**Fix.** [A job that has read the very same files](evaluate-into-a-used-out-takes-the-last-samples-reads.md) is taken up too.

**Test.** `reads_that_an_evaluation_has_kept_serve_another_once_their_file_is_gone`. Without the fix the second evaluation fails.

**Cost.** None.

**Independent check.** This was checked only by reading. The stamps that it compares include the time of change, so another sample at the
same path cannot pass for the same file.
