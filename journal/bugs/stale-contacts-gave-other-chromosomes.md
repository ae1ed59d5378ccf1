# Contacts of other contigs gave other chromosomes

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** With long reads, kept state, another `--min-contig-len` and a host that had been away, there were 38 scaffolds in place of 30. `check` passed.

**Cause.** The key of the contacts was made by hand, of options in which long reads cap that length.

**Fix.** Ordering is a stage of the chain, and the key derives from that. The other key that was made by hand, of the verdict that pairs cannot be used, now derives from their graph's.

**Test.** `contacts_serve_only_the_contigs_that_they_were_placed_in`.

**Cost.** None.
