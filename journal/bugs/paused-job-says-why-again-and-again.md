# A paused job said why again and again

**Found by.** An independent tester of coordination, a model.

**How it showed.** One pause logged the same reason 42 times.

**Cause.** Whatever put off the limit of a pause made it count as a new one.

**Fix.** A pause is new only if the job was not paused just before, or its reason differs.

**Test.** `a_pause_is_announced_once_though_a_client_keeps_it_from_running_out` fails without the fix.

**Cost.** None.
