*Its fix has been replaced by [evaluating with one test](../evaluating-by-one-test.md). Its tests remain.*

# `evaluate` took the true variants of a young repeat for errors, and no longer counted them as missing

**Found by.** A tester of [the fix](evaluate-counts-errors-that-are-as-deep-as-the-genome.md) that caused it, 5a7eda52.

**How it showed.** A genome had 200 copies of a 3 kb unit, each 0.3% from it. An assembly with one copy lacked 32,815 true k-mers, but was said to lack 1,574, and to be 98.5% complete without errors. A warning blamed Merqury's 75.8%, which was exact.
The true genome drew that warning too.

**Cause.** The neighbours of a deep k-mer were all taken for errors if together they had at most twice the expected occurrences. A family that diverges about as much as the reads err passes that test. The corrected amounts then replaced the plain ones.

**Fix.** Errors only get fewer beyond their mean count, but the variants have a peak. If the k-mers that were found have a peak that the errors of the deepest k-mers do not explain, nothing is set apart. `estimated_kmers` again counts every k-mer,
and the corrected amounts stand beside it as `estimated_kmers_without_errors`.

The tester's assembly now lacks 32,817 k-mers. In 24 fresh arrays of 60 to 1,000 copies, Merqury's figure was always what it had been before 5a7eda52. None of the 14 in which it was right got a second figure.
In 20 samples with deep circles, the 12 whose old figure was wrong all got a second one, within 4 points of the truth.

**What remains.** In four of the arrays, the errors were truly solid, and reached the count of a variant. Their second figure [stayed too high for longer](second-completeness-flatters-a-noisy-collapsed-repeat.md).
A collapsed repeat can still draw the older warning that the figures may be too pessimistic, which now names that exception.

**Test.** `evaluate_does_not_take_the_variants_of_a_young_repeat_for_errors` fails without the fix.

**Changed tests.** `evaluate_knows_the_errors_of_a_noisy_molecule_and_warns_if_they_are_as_deep_as_the_genome` puts its limit on the corrected amount under its new name, and demands that the plain one is kept.

**Cost.** Beside a very deep molecule, `estimated_kmers` counts its solid errors as missing again. The warning gives the corrected amount.

**Independent check.** The original case now gives 32,817 missing k-mers for 32,815, and no second figure. By reading, the changed test is
as strict as before: it keeps its limit under the new name, and adds one.
