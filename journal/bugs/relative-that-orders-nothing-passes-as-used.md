# A relative that orders nothing passes as used

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** A plastid, or a draft in crumbs, gave exit 0 and no warning. `assemble` also dropped the scaffolds of its pairs.

**Cause.** Closeness was a share of the smaller genome, and counted sequences too short to be used. Nothing asked what had been placed.

**Fix.** It is a share of the contigs' seeds, in sequences that are used. The relative must then place 3% of the bases, or half if it makes no join, as with contigs that are whole chromosomes.

**Test.** `a_relative_that_orders_next_to_nothing_is_not_used`.

**Cost.** A search among the guides for each seed. One chromosome of a large genome may no longer do as a relative.
