# A node that read a pipe often exited with 1 when its job had failed for a lost host

**Found by.** A tester of the clients.

**How it showed.** In about one run of three, that node exited with 1 and the others with 75. A script that retries on 75
then never resumed the job.

**Cause.** If the feeder of the pipe heard of the failure before its node had ended, it took that for a refusal of its
reads.

**Fix.** The client remembers that the job has failed in a way that may pass, and the feeder then asks for a retry.

**Test.** `a_node_with_a_pipe_asks_for_a_retry_if_its_job_fails_for_want_of_a_host`. Without the fix, the node exited with
1.

**Cost.** None.

**Independent check.** The script that showed the bug holds, in eight runs of eight.
