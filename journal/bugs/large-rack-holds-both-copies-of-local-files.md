# A large rack held both copies of files that only it could read

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** Seven of nine hosts were in one rack, and one of them had the reads. `status` said `saved`, and the small rack had 53 of 120
batches.

**Cause.** A small rack was spared the copies of all files, since files can be read again.

**Fix.** It is spared only if every file is named in two racks.

**Test.** `a_small_rack_gets_a_copy_of_what_only_the_large_one_can_read` fails in all 4 seeds without the fix.

**Cost.** In such a job the small rack holds a copy of all batches and checkpoints.
