# Kept reads of `srun` were tied to the path that their OUT first had

**Found by.** An independent tester of operations, a model.

**How it showed.** After OUT was renamed, its kept reads were not found. And a `count` on a copy of OUT deleted the job's record in the original.

**Cause.** Tasks went by the path in the record, both to choose their state folder and to find the record.

**Fix.** A job whose record lies beside its folders has its home there.

**Test.** `kept_reads_move_with_their_out_and_a_copy_leaves_the_original_alone`.

**Cost.** None.
