# `check` never passed an evaluation beside a spare copy of a part that was short

**Found by.** A tester of [an earlier fix](check-passes-a-part-that-has-changed-its-size.md).

**How it showed.** The evaluation succeeded, from the other copy. `check` then asked for it to be made again, however often it was.

**Cause.** That fix demanded that every copy is sound.

**Fix.** One is enough, as it is for `evaluate`.

**Test.** A case of `check_sees_that_a_part_of_an_evaluated_assembly_has_changed`. Without the fix `check` fails there.

**Independent check.** With all parts gathered in one folder, `check` passed beside a short or a damaged spare copy, and failed once no
sound copy was left. But the fix is incomplete where hosts have their own OUT: on the host whose only copy of a part is short, `check` still
refuses every evaluation, though each succeeds from the other host's copy.
