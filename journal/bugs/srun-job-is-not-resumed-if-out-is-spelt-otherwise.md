# Under srun, another spelling of OUT began a new job, whose closed stream took other reads

**Found by.** A tester of the operator's tools.

**How it showed.** A job had closed a stream and was cancelled. It was resumed with a path to the same OUT that led through a link. A new job began without a word, acknowledged other reads, and succeeded with them.

**Cause.** A job of `srun` is known by the path of its OUT as it was spelt, and by its build. Any other record in that folder was ignored. Canonical paths would be no cure, since they can differ between hosts.

**Fix.** No new job with a stream begins while `OUT/state` has the record of a job with a stream and the same name. The record notes its own path, and the refusal gives that. A renamed OUT is the same case.

**Test.** `no_new_job_begins_beside_a_job_of_srun_with_its_name_and_a_stream`. Without the fix a new job begins.

**Cost.** Such a job is refused, and not resumed. A job of only files still begins anew under the other spelling, and deletes nothing of the first.

**Independent check.** Under a real Slurm, the path through a link was refused with the first spelling and the number of tasks, and no other
reads were acknowledged.
