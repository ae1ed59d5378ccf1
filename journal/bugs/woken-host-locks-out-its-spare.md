# A replaced host that was back locked out its spare

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** One of two hosts was cut off, got a spare, and was reconnected. The spare then stalled for 8 s, or was restarted. The job never went on, though both members of its last team were alive.

**Cause.** The leader gave the spare up, and heard the old process for that rank. Since [an earlier fix](one-spare-for-a-hung-host-splits-a-stream-job.md), that makes no team. But a rank went to whichever address was heard first, so the spare was turned away.

**Fix.** The latest member of a rank, or a process at its address, takes the rank from any other.
That alone mended a restart, but not a stall: the old process had become the leader, so the spare was sent to itself. A node now takes that address from such a caller even if the rank leads, and ignores the other process for 10 s.

**Test.** `a_process_that_has_been_replaced_does_not_lock_out_its_spare` and `a_job_goes_on_with_a_spare_that_has_stalled_beside_a_host_that_has_woken`.
The second waits until the woken process is ready to lead. Without that wait, it passed without its fix too.

**Cost.** None.
