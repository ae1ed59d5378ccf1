# Each copy of a deep molecule that is in short pieces can count towards the genome's size

**Found by.** A tester of [the estimates beside a deep molecule](very-deep-reads-give-false-figures.md).

**How it showed.** Beside a circle that an inverted repeat or a second variant had cut into pieces, a genome of 60 kb was estimated at 320 to 390 kb. A warning blamed repeats for the contigs falling short of that.

**Cause.** A deep contig was left out of the size only if it was a circle or had 2 kb, since the shorter ones of a plant are its repeats.

**A fix that was undone.** Each copy of a dispersed repeat that is left as a contig ends two others. So contigs and alternates with over twice as many copies as there are other contigs, and at least ten, are no such repeat. They were left out if they had 2 kb together.
In 24 fresh genomes of 100 to 140 kb, each beside a molecule of 20 to 100 copies, 21 sizes were over a quarter too great, and that brought 16 of them to within 8%.
But their reads are also those of tandem arrays, and [sizes that had been right fell to half](tandem-arrays-now-halve-a-right-size.md).

**What is kept.** The size is as it was. If it is over a quarter greater than it would be without such sequences, a warning states the doubt and gives the smaller size.
The other five genomes had about 40 contigs, so their molecules could be repeats by this rule, and draw no such warning. Nor do most plasmids of real bacteria, if they are in pieces.

**What is left to try.** The graph could say whether the pieces are linked to the genome. The report does not have the links, and this was not built.

**Cost.** A small genome with large tandem arrays draws the doubt too. Measuring takes one more pass over the lists of contigs and alternates.

**Fix.** The genome is now [measured in the graph](../measuring-afterwards.md), which replaces all that is described above. Deep unitigs that lead only into each other are a molecule, however short each is. The script's genome gets 99% of its size, and the doubt is gone.

**Test.** `a_plasmid_that_its_own_repeat_cuts_into_pieces_is_left_out_of_a_genome_of_repeats`.

**Independent check.** Of 35 fresh genomes beside a molecule in pieces, 13 had a better size and none a worse, though one was now a fifth
too small. But six of ten small genomes with several tandem arrays fell to between 28% and 55% of their size, with the warning, and four of
those had been right. Real reads and simulated profiles were unchanged.

That rule has since been [undone](tandem-arrays-now-halve-a-right-size.md).
