# A running client did not follow its job to other addresses

**Found by.** A tester of the core, by reading.

**How it showed.** A job with a `--job-name` was started again on other ports, as after a requeue. A running `submit -o OUT` failed at its
`--timeout`, and said that the job was not running.

**Cause.** A client read the list of peers only until a node had first answered.

**Fix.** It reads the list every second, and dials the new addresses if nothing else in it has changed. The name of a job without `--job-name` is
a digest of its addresses, so nothing tells its next run from another job, and its client must still be run again.

**Test.** `a_running_client_follows_its_job_to_other_ports`. Without the fix, the client failed at its time-out.

**Cost.** A client reads one small file each second.

**Independent check.** A `submit` followed a local job that was killed halfway through its stream, and the contigs were the reference's; it
failed loudly if the state had been removed or copied. Under a real Slurm, five clients of six did not follow, since a later change had put
the rank of the last task to write into the list.
