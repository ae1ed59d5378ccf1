# An array of three short units loses one, however deeply it is read (open in part)

**Found by.** An independent tester of the rules for ploidy and arrays, a model.

**How it showed.** At 80x, 22 of 40 arrays of three units of 180 bases were written with two. `4d8eec97` has 37.

**Cause.** The unitig of three copies is too short for an anchor. That across the border of two units has two copies, and only an anchor of more than two was kept from joining.

**A first fix, now undone.** No deep anchor whose reads disagree was joined. That left 2 to 6 of 40, and cost awkward samples a tenth of their NGA50.

**Fix.** There were [two causes](../arrays-and-contaminants.md#tandem-arrays). An anchor never got the mates that lie in its own next copy, and an array without an anchor was crossed although no read spans it. Of 720 arrays of three short units, 7 are now wrong, for 104.

**Test.** `arrays_whose_units_are_too_short_for_anchors_lose_none`. It replaces a test that allowed 9 wrong arrays of 40.

**Cost.** Of 166 arrays that were rightly crossed, 24 now end a contig. Deep anchors are sent more mates.

**Still open.** At 20x, 6 of 240 arrays of three short units lose one, for 28 before: `a_thinly_read_array_of_short_units_is_expected_to_lose_one`. That case was first part of the test above, and the fix does not reach it. At 0.4% of heterozygosity, 9 of 300 arrays still lose a unit, for 32 before. [The script](../../tests/known/genomes/array-of-a-heterozygous-sample-loses-a-unit.py) is expected to fail.
