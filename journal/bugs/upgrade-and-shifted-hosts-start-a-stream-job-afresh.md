# After an upgrade, a stream job of srun on shifted hosts began afresh

**Found by.** A tester of the operator's tools.

**How it showed.** Another build had closed a stream, and was cancelled. On shifted hosts the new build began a new job without `--force`, acknowledged other reads, and succeeded.

**Cause.** The name of the record depends on the build, and a task looked for another build's folder only under its own number.

**Fix.** [The record of a namesake](srun-job-is-not-resumed-if-out-is-spelt-otherwise.md) counts whichever build has made it, unless that is another and `--force` is given.

**Test.** `only_force_begins_a_new_job_beside_the_record_of_another_build`. Without the fix a new job begins.

**Cost.** None.

**Independent check.** Under a real Slurm and with two real builds, the new one was refused on shifted hosts, and no other reads were
acknowledged.
