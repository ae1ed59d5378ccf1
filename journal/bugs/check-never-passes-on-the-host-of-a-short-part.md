# `check` never passed an evaluation on a host whose only copy of a part was short

**Found by.** A tester of [an earlier fix](check-never-passes-beside-a-short-copy-of-a-part.md).

**How it showed.** The evaluation succeeded, from another host's copy. `check` asked for it to be made again, however often it was.

**Cause.** `evaluate` takes a copy of the wrong length for absent, and `check` did not.

**Fix.** If another copy may be elsewhere, `check` treats the part as another host's, for which a name must vouch.

**Test.** The last case of `check_sees_that_a_part_of_an_evaluated_assembly_has_changed`. Without the fix `check` says that the assembly has changed.

**Independent check.** The original case passed, and an edit of equal length was still noticed. But `check` now passes after every copy on
every host has been edited to another length, which was reported.
