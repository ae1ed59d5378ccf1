# `check` passed an evaluation though every part had since been edited

**Found by.** A tester of [the fix for a short copy](check-never-passes-on-the-host-of-a-short-part.md), which had caused it.

**How it showed.** The contigs were renamed in place on hosts with their own OUT. `check`, with the job's name, exited with 0.

**Cause.** Any copy of another length counted as absent, whenever it had got that length.

**Fix.** It does only if it has not changed since the evaluation.

**Test.** A case of `check_sees_that_a_part_of_an_evaluated_assembly_has_changed`.
