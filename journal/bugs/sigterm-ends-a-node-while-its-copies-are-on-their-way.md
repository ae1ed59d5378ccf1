# A leaving node ended while its last copies were on their way

**Found by.** An independent tester of coordination, a model.

**How it showed.** A host got SIGTERM while it read its own file over a thin link. After 10 s it ended while sending at full speed, and the others
exited with 75.

**Cause.** A batch counted as progress when it was queued, and the draining of the queue did not.

**Fix.** The 10 s count from the last moment at which a copy was on its way.

**Test.** `a_leaving_host_stays_until_its_own_file_has_arrived` fails without the fix.

**Cost.** A node whose partner hangs stays until that call times out. A second SIGTERM still ends it at once.
