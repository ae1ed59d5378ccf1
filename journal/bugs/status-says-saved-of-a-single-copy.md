# `status` said `saved` of single and of unsynced copies

**Found by.** An independent tester of the store, a model.

**How it showed.** One of two hosts was killed, and `status` said `saved` again at once. In `restored-copies-are-called-saved-before-any-sync`, 1.9 MB
were unsynced 5 s after that word.

**Cause.** Each member asked only for the copies that its team had room for, and synced only its own disk.

**Fix.** The leader compares the team's hosts and racks with the job's. A member that has restored copies has their receivers sync before it reports.

**Test.** `reads_are_called_saved_only_with_all_of_their_copies_synced` fails in all 16 seeds without the fix.

**Cost.** One sync on each receiver. A job that goes on with too few hosts never says `saved`.
