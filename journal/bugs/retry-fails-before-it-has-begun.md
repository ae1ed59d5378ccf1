# The retry of a team that stood still failed before it had begun

**Found by.** CI under load, in `nodes_that_hang_together_and_wake_in_the_new_epoch_finish_the_job`.

**How it showed.** With a `--pause-limit` of 20 s or less, a job exited with 75 for "no progress in a new epoch either", a moment after that epoch had started.

**Cause.** The time of a standstill was reset only once the new epoch had been committed. A tick that came before took the old team's time for the new one's.

**Fix.** It is reset when the new epoch is ordered.

**Test.** `a_new_epoch_that_is_slow_to_be_committed_still_gets_its_time`.
