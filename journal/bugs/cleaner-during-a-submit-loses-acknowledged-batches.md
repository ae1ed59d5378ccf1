# A cleaner cost a job batches that its nodes could still read

**Found by.** An independent tester of coordination, a model. One of the store found the second case.

**How it showed.** The files of batches were deleted, and a client wrote before the next patrol. Every sync then failed for good, and the acknowledged
batches ended with the processes. In `cleaner-loses-the-batches-of-a-file-beside-a-stream`, the nodes said "saved again" and left out the batches of
files.

**Cause.** A deleted file counted as a failed sync. Only the patrol saved records again, only those of streams, and only in an epoch that lasted 10 s.

**Fix.** The sync itself moves all records of a deleted file to a new one. Every node looks for such files every 10 s, in any job and with or without
a team. A record is listed under the lock under which its file is marked as unsynced, so no move misses one.

**Test.** `a_cleaner_costs_no_batch_of_a_stream_or_a_file` fails without the fix.

**Cost.** A look at each file every 10 s.
