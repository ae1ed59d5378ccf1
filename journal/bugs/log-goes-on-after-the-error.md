# A log could go on after the line that says how the command ended

**Found by.** The audit of what clients sent and got back.

**How it showed.** Under `--log debug`, in 4 of 1,000 schedules of the audit, such as seed 20266, a line about a
connection followed `error: ...`.

**Cause.** A node's threads live until the process exits, and could log after the last line had been written.

**Fix.** Finishing the log also closes it.

**Test.** `nothing_is_logged_once_the_log_is_finished`. Without the fix the message was queued.

**Cost.** None.

**Independent check.** By reading, the log is finished in one place, just before the last line, so no message of the
work is dropped. Four failing nodes under `--log debug` ended with their errors, which is too few to show the race.
