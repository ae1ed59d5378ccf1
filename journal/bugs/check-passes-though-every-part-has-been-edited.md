# `check` passed an evaluation though every part had since been edited

**Found by.** A tester of [the fix for a short copy](check-never-passes-on-the-host-of-a-short-part.md), which had caused it.

**How it showed.** The contigs were renamed in place on hosts with their own OUT. `check`, with the job's name, exited with 0.

**Cause.** Any copy of another length counted as absent, whenever it had got that length.

**Fix.** It does only if it has not changed since the evaluation.

**Test.** A case of `check_sees_that_a_part_of_an_evaluated_assembly_has_changed`.

**Independent check.** The original case is now refused. But `check` passes again once the evaluation's folder has been copied with `cp -r`
or touched, since it goes by the time of the receipt.
