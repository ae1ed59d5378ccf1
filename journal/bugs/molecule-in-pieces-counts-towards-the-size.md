# Each copy of a deep molecule that is in short pieces can count towards the genome's size (open)

**Found by.** A tester of [the estimates beside a deep molecule](very-deep-reads-give-false-figures.md).

**How it showed.** Beside a circle that an inverted repeat or a second variant had cut into pieces, a genome of 60 kb was estimated at 320 to 390 kb. A warning blamed repeats for the contigs falling short of that.

**Cause.** A deep contig was left out of the size only if it was a circle or had 2 kb, since the shorter ones of a plant are its repeats.

**What is fixed.** Each copy of a dispersed repeat that is left as a contig ends two others. So contigs and alternates with over twice as many copies as there are other contigs, and at least ten, are no such repeat. They are left out if they have 2 kb together.
Their reads are also those of a tandem array, so a warning gives both sizes if those are over a quarter apart.

In 24 fresh genomes of 100 to 140 kb, each beside a molecule of 20 to 100 copies, 21 sizes were over a quarter too great. Now 5 are, and the other 16 are within 8%. Sixteen genomes of young, dispersed repeats and the real reads have their old sizes.

**What is left.** Those five genomes had about 40 contigs, so their molecules could be repeats by this rule. That leaves most plasmids of real bacteria, if they are in pieces. What is left to try is to ask the graph whether the pieces are linked to the genome.
The report does not have the links, and this was not built.

**Cost.** A tandem array whose pieces have 2 kb is left out, as one whose unit is a single such contig already was. Of 12 genomes with an array, one that had half of its size now has a fifth, with the warning. Measuring takes one more pass over the lists of contigs and alternates.

**Test.** `a_deep_molecule_is_left_out_of_the_size_though_it_is_in_pieces` fails without the fix. [The script](../../tests/known/figures/molecule-in-pieces-counts-towards-the-size.py) has the rest, and is expected to fail.
