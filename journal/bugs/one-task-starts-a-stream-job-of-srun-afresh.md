# One task began a stream job of srun afresh, and several tasks a local one

**Found by.** A tester of the operator's tools.

**How it showed.** A job of three tasks had closed a stream and was cancelled. The same command with one task began a new job, which acknowledged other reads and succeeded. So it went the other way round.

**Cause.** One task runs a local job, and neither kind of job looked at the state of the other.

**Fix.** A new local job with a stream is refused by [the record of its namesake](srun-job-is-not-resumed-if-out-is-spelt-otherwise.md), and a new job of `srun` by the folders of a local one that has saved reads.

**Test.** `no_new_job_begins_beside_a_job_of_srun_with_its_name_and_a_stream` and `srun_begins_no_new_job_beside_a_local_one_with_its_name_and_a_stream`. Without the fix a new job begins.

**Cost.** To change between the two, the state has to be removed, even if it was only kept.

**Independent check.** Under a real Slurm, one task was refused beside the record of a job of three, and no other reads were acknowledged.
The other direction was only read, and nothing wrong was found.
