# A paused job restored copies after 30 s, where the manual says 5

**Found by.** An independent tester of streams, a model, in 29 schedules.

**How it showed.** Most hosts were lost, so no leader could be had. A batch whose one holder had been restarted kept one copy for 30 s, and for 30 more after each round that had stalled.

**Cause.** A process that has been in no team waits 30 s, since at the start of a run the other holders may only be late, and copying would double what the disks hold. That wait began anew after each round.

**Fix.** It counts from the start of the process, and ends when another node's copier calls. That one has waited long enough. My first try asked whether the leader had seen the job begin, but such a job has no leader.
If all nodes are new, the 30 s stay.

**Test.** `a_restarted_host_of_a_paused_job_soon_restores_its_copies`.

**Cost.** None.
