# One full disk failed a job that had a stream

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `coordination/one-full-disk-fails-a-job-with-a-stream`: the host with the full disk alone had a file, and each
epoch ended before it had read that.

**Cause.** A member that is there only to supply reads still took batches from clients, and wrote the list that closes a stream.

**Fix.** Clients send it no batches. It keeps bindings and lists in memory, if the other members are on enough hosts.

**Test.** `a_host_with_a_full_disk_supplies_its_file_to_a_job_that_also_has_a_stream`. It was not run without the fix; the reviewers' case was.

**Cost.** None.

**Independent check.** The test was run without the fix, and failed: the nodes exited with 75. The member
[did not keep its bindings](supplier-forgets-acknowledged-batches.md) beyond one epoch.
