# A job that Slurm requeued on shifted hosts found none of its acknowledged batches

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `slurm/requeue-on-shifted-hosts-loses-acknowledged-reads`: the job moved from n1-n4 to n2-n5, started
afresh, and waited in vain for its closed stream.

**Cause.** A task was the node of its own number, and looked only for that node's folder. The tests gave all hosts one
TMPDIR, which hid it.

**Fix.** Each task claims a folder that its host has, and the list of peers numbers the nodes to match. If a host and
the one that once stood in for it both come, one of their two folders gets a free number.

**Test.** `a_job_that_is_requeued_on_shifted_hosts_finds_its_acknowledged_reads` and
`a_host_and_the_one_that_stood_in_for_it_both_bring_their_reads`; without the fix the tasks exit with 75.
`jobs_under_slurm` has the case under a real Slurm.

**Cost.** A node's number in the log may differ from its task's.

**Changed tests.** `jobs_under_slurm` and `tasks.rs` now give each host a TMPDIR of its own, so their paths have one
more level, and the host that is down keeps its scratch, as the guide says.
`a_job_resumes_after_the_loss_of_two_state_folders_only_if_it_has_streams` has the same cases in terms of claims.
`a_job_that_starts_afresh_does_not_use_the_batches_of_a_file_that_has_changed_in_the_middle` removes all of the first
results, since removing `contigs.fa` no longer frees OUT.

**Independent check.** The reviewers' script holds. The changed tests are as strict as before: a killed task's folder is still cleared by
its neighbour, and the case of another lineage, which the unit test has lost, is in `a_requeued_job_does_not_return_to_the_reads_of_one_that_was_abandoned`.
Giving names to all jobs of `jobs_under_slurm` had hidden [a bug](example-script-fails-a-stream-job-without-a-name.md), and has been undone.
