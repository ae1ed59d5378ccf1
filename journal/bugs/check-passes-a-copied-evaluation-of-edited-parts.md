# `check` passed a copied evaluation though every part had been edited

**Found by.** A tester of [an earlier fix](check-passes-though-every-part-has-been-edited.md).

**How it showed.** As there, once the evaluation's folder had been copied with `cp -r`.

**Cause.** The receipt's time of modification was taken for the time of the evaluation.

**Fix.** The receipt says when the command began. That also catches an edit while it ran.

**Test.** A case of `check_sees_that_a_part_of_an_evaluated_assembly_has_changed`.

**Cost.** The receipt of an evaluation has one more term.

**Independent check.** With every part edited, `check` refused an evaluation that had been copied with `cp -r` and touched, and it passed
the unedited one.
