# A job failed because the host of the second copy of its results had no room, though a third had

**Found by.** The audit of what clients sent and got back.

**How it showed.** `histories/full-out-of-the-second-copy-fails-the-job`: all three nodes of a job with a stream exited
with 75.

**Cause.** A full output folder ended the job, whichever host had it.

**Fix.** If the folder is not that of rank 0, and the team has a third host, the node reports a fault of its own. The next
team goes on without it, and chooses another.

**Test.** `another_host_keeps_the_second_copy_of_the_results_if_the_first_to_be_asked_has_no_room`. Without the fix, the
job failed.

**Cost.** One more epoch. A full folder of rank 0, or one under `--parts`, [was mended later](full-out-of-one-host-fails-the-job.md).

**Independent check.** It held with a small `tmpfs` as the OUT of the second host: the first and the third had the
reference's contigs. With both of the others full, all exited with 75 within seconds, and nothing was published.
