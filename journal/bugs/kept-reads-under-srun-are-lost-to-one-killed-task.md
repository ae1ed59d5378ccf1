# Under srun, one killed task or one new host hid the kept reads

**Found by.** A tester of the operator's tools.

**How it showed.** A job with a stream had kept its state on the hosts' own disks. If the last task of its evaluation was on a new host, or on one whose task had been killed, a new job began with no reads, and exited with 75. So did every retry.

**Cause.** Each task looked for the kept job only on its own host, and the list of peers went by what its author had found.

**Fix.** A task leaves what it has found in the folder where the tasks meet, before it registers. The list is drawn up from the findings of all, and tells the rest of the job.

**Test.** `a_kept_stream_is_evaluated_with_one_new_host_and_not_on_the_hosts_of_another_sample` and `each_sample_that_was_staged_at_one_path_is_judged_by_its_own_kept_reads`, in which the last task is the one without a folder. Both fail without the fix.

**Cost.** One small file in `OUT/state` for each task that has found something, until the job ends.

**Independent check.** Under a real Slurm the case with a killed task passed. Kept files and a kept stream were also found when one of three
hosts was new or held only another sample's folder.
