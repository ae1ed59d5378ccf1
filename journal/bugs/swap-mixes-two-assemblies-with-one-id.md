# A swap that stopped could mix two assemblies with one id

**Found by.** A developer, while following a tester's suspicion.

**How it showed.** In a test of the swap, the new spectrum stood beside the old contigs, and the receipt listed both. A job can make
other contigs under one id only if it has lost both copies of some batches after publishing, and the file has been edited just there.

**Cause.** An old result with the writer's id was taken for an earlier attempt, whose files are replaced one by one.

**Fix.** It is taken for that only if its receipt lists the same results. Any other is set aside as a whole, and comes back as a whole.

**Test.** `two_assemblies_with_one_id_are_not_mixed_by_a_swap_that_stops`.

**Independent check.** This was checked only by reading, which found no fault. Results are compared by name, size and checksum, so a true
repeat still counts as an earlier attempt. Forced runs on kept state left the same contigs.
