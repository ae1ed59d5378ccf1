# A serving job of `srun` that had lacked two tasks could not be restarted

**Found by.** A tester of the core, on a real Slurm.

**How it showed.** Two of five tasks never started, and the rest published and served. After a kill, the same command with all five was refused, since OUT
held a finished assembly. With `--force` it served the same counts, but a running query failed, and said that the counts were other ones.

**Cause.** A job of files started afresh if more than one task had no folder. The result in OUT, and the query, then belonged to another job.

**Fix.** If OUT holds a result that the job may have published, or that is marked as being served, any one folder with a manifest resumes it, under `--force` too.
If every folder is lost, the command does begin another job. That needs `--force`, and a running query now says only that it may have other counts.

**Test.** `a_job_that_serves_comes_back_though_two_of_its_tasks_have_no_folder`. Without the fix the second step is refused.

**Cost.** Under `--force`, such a job now waits for tasks that are absent from the restart, as any resumed job with `--serve` does.

**Independent check.** Five tasks with Slurm's environment, started by hand, served and were killed, and were restarted in twelve ways with
one folder or none. The same or a touched file gave the same counts and contigs. A replaced or edited file, or another k, was refused, and
gave the right new contigs under `--force`.
