# One crash loses acknowledged reads where the site wipes scratch space

**Found by.** An independent tester of jobs under Slurm, a model.

**How it showed.** The host of the batch script crashed, and the job was requeued. The site's epilog removed `SLURM_TMPDIR` on every sound host, and 33 of 66 acknowledged batches were gone.

**Cause.** Under `srun`, every job saved its reads in the hosts' scratch space.

**Fix.** A job with `--stream` or `--keep-state` saves them in `OUT/state`. [The decision](../where-srun-saves-reads.md) has the other options, and what is left.

**Test.** `acknowledged_reads_outlast_the_allocation`, `kept_reads_outlast_the_allocation`.

**Cost.** Such jobs write their batches and checkpoints to the shared filesystem. That was not timed.
