# A plastid in the Hi-C stops all cuts

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** With a tenth of the pairs between plastid and nucleus, none of ten clean misjoins in 400 Mb was cut.

**Cause.** The usual rate of contacts was a sum over all contigs, in which the products of ends grow with the square of the depth. So the plastid set it.

**Fix.** Windows of 8 kb that are [far too deep](../cuts-at-any-depth.md#deep-sequence) count as if no read had been placed in them. That also holds for the depth of the library, and so for `few-contacts`.

**Test.** `a_plastid_neither_hides_misjoins_nor_cuts_the_chromosomes_that_have_parts_of_it`.

**Cost.** One more reduction. A misjoin within such a window is found only from beyond it.
