# PCR copies of a chimera join two chromosomes, and copies with adapters become contigs

**Found by.** An independent tester of HiFi, a model. Another found the contigs.

**How it showed.** Six amplified samples of 4 Mb had 18 contigs of two chromosomes, and another had dozens of contigs of one molecule each.

**Cause.** A joint or an adapter stayed if any other read had it. Besides, partners that only began just beyond a joint passed for going on across it, so that those which contradicted the read were not heard.

**Fix.** Reads that begin and end alike are no witnesses for each other, unless they are most of the partners. Going on takes a match on both sides.

**Test.** `copies_of_one_molecule_are_one_witness`.

**Cost.** A read loses about one partner in twenty by chance.
