# `check` passed an evaluation whose parts had changed in size

**Found by.** A tester of [an earlier fix](check-passes-an-evaluation-whose-parts-have-changed.md).

**How it showed.** A contig was added to every copy of a part, and `check` with the job's name exited with 0.

**Cause.** A copy of another size counted as gone, and the name vouches for what is gone.

**Fix.** Of the copies of a part that are there, one must have the manifest's checksum.

**Test.** `check_sees_that_a_part_of_an_evaluated_assembly_has_changed` now demands that a longer part is called changed. Without the fix it is called gone.

**Independent check.** The first case is now refused. But if a spare copy of a part was short before the evaluation, `evaluate` succeeded
and `check` called the assembly changed, even after it had been evaluated again.
