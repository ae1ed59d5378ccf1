# A quarter of a deep molecule in two variants was in no file

**Found by.** A tester of [an earlier fix](genome-is-lost-under-the-errors-of-a-deep-molecule.md), beside [a trace of other DNA](trace-of-other-dna-harms-a-small-deep-genome.md).

**How it showed.** A genome of 15 kb is read in two variants at 700x each, with 4% of the reads from other DNA at 15x. Only 76% of it was written, and no warning said so. That fix had only
made it more common: beside 250 kb at 15x, 70% was written from single reads, and 78% of the two variants from pairs.

**Cause.** The k suits the thin genome, and at that k the variants cut each other into unitigs of under 200 bases. They are too deep to be anchors, and too short for contigs. Unlike those of a
repeat, they have no flanks from which pairs could run through them.

**Fix.** If under a million deep k-mers have a quarter of the reads, those of their unitigs that may be in no contig are written as alternates. Merging the variants would have made mosaics, and taking the
molecule for the genome would have lost the other DNA.

**Test.** `a_deep_molecule_in_two_variants_is_written_beside_a_thin_genome` fails without the fix. In 30 fresh samples, from 200x to 4,000x and 0.3% to 4% apart, the least share that was written of what
both variants have rose from 76% to 99.6%, and that of either variant from 67% to 95%. What is still lacking there is of [faint variants](some-variants-of-a-molecules-copies-are-still-lost.md). No contig changed, and no new alternate had an error.

**Cost.** The molecule is in short pieces, unless `--genome-size` names it as the genome. Some of the alternates repeat what a contig has. `plant` and `wheat` got none at 300 kb or 2 Mb. [Young repeats get thousands](young-repeats-are-written-as-pieces-of-a-molecule.md). The estimated size [can still count each copy of such a molecule](molecule-in-pieces-counts-towards-the-size.md).

**Independent check.** In 15 fresh samples of two variants beside a thin host with few or no repeats, all that the old program lost of the
molecule was written, with hardly any more false alternates. Since the fix for young repeats, a host with 200 copies of a repeat brings the
loss back: 6% to 26% of the molecule in four of four seeds. That fix [has since been undone](molecule-in-two-variants-is-lost-beside-repeats.md).
