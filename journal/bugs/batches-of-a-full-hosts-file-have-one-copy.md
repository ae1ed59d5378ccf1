# The batches of a full host's file had one copy

**Found by.** An independent tester of the store, a model.

**How it showed.** A host with a full disk supplied a zstd file while a stream was open. The file was deleted, one other host crashed, and the job
exited with 75 for good.

**Cause.** A supplier sends one copy and keeps none, and the team looked for missing copies only once all sources were complete.

**Fix.** The team looks again whenever a supplier has read, and restores the copies of a finished file before it reads or waits for others. It also
syncs them when it begins to wait, which the test showed to be missing too.

**Test.** `what_a_host_with_a_full_disk_supplies_gets_two_copies` fails without the fix.

**Cost.** After a loss while reading, those copies come before the rest of the reading.
