# A rotten copy and one crash lose an acknowledged batch (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A bit flipped in one copy, and 3 s later the other's host was lost with its disk. The job exited with 75, and named the batch. After 25 s the patrol had mended the copy.

**Cause.** Two faults took two copies.

**Why it is open.** No check closes the gap, since a bit can flip just after any. Up to the crash, a job whose copy has rotted since its last reading does and sees just what a sound one does,
so only a further copy of every batch helps. `--copies 3` gives that, for half as much disk again. Nothing else was tried.
The patrol reads only the batches of streams, and only in a team.

**Test.** `a_copy_that_rots_unread_is_replaced_before_the_other_is_lost` has the part that holds.

[The script](../../tests/known/hosts/rotten-copy-and-one-crash-lose-an-acknowledged-batch.py) is expected to fail.
