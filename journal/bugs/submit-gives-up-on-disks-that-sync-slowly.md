# `submit` gave up on a disk that synced slowly, or never did

**Found by.** An independent tester of coordination, a model.

**How it showed.** At 7 s a sync, `submit` failed. At 10 s, in `job-and-submit-keep-each-other-waiting-past-their-limits`, the team kept changing and
no time limit ended that.

**Cause.** The client gave up a binding after 4 s, and each retry queued another sync. Each new team also began its time-out anew.

**Fix.** A member sends signs of progress while its disk works, for which it has a limit of its own. The time-out of an acknowledgement runs on across
teams.

**Test.** `a_client_waits_for_a_disk_that_takes_long_to_bind_its_batch` fails in all 3 seeds without the fix. The time-out has no test of its own.

**Cost.** None.
