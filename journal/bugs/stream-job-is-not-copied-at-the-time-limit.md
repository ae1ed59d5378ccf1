# A stream job with a state folder on its hosts was left there at the time limit

**Found by.** An independent tester of the time limit, a model.

**How it showed.** Its tasks exited with 75, and said that the same command would resume it. On other hosts that was refused. A site that wipes those disks would have taken the acknowledged reads.

**Cause.** A move that was cut short would have lost such reads, so it was never made. The last line was worded without regard to that.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). A stream's copy gets its manifest last. It stands in for its hosts only while the job has had no later team. The last line names `--use-saved-pipes` where the same command would lack that.

**Test.** `an_open_stream_on_the_hosts_own_disks_goes_on_in_each_allocation`, and the three tests after it.

**Cost.** See that entry.
