# Under srun, `evaluate` did not find kept reads that another sample had set aside

**Found by.** A tester of the operator's tools.

**How it showed.** Two named samples were kept in one `--state-dir`, and their files were deleted. The evaluation of the first could not read its files.

**Cause.** Only folders that were in place were searched for a kept job.

**Fix.** Folders that wait are searched too, for [the job that has made the assembly](evaluate-under-srun-takes-an-earlier-samples-kept-reads.md). Without such a result nothing shows that the names still mean those reads, so only a command with the job's own OUT brings them back.

**Test.** `each_sample_that_was_staged_at_one_path_is_judged_by_its_own_kept_reads`, whose last step evaluates a sample that waits on two of its three hosts. It fails without the fix.

**Cost.** None.

**Independent check.** Under a real Slurm the first case passed, and each of three samples whose folders had displaced each other was judged
by its own reads. Reads that were kept by an evaluation, and not by the assembly, no longer serve a second evaluation into another OUT once
their file is gone, though they did before.
