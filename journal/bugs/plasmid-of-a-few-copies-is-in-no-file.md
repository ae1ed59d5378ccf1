# Half of a noisy plasmid of a few copies was in no file

**Found by.** A tester of the clients.

**How it showed.** A circle of 6 kb at 200x lay beside a genome at 30x, with 0.5% of uneven errors. In three samples, 43% to 62% of it was in no file, and there was no warning.

**Cause.** Errors that a few reads share are too frequent for cleaning, and cut the circle into pieces that are too deep for anchors and too short for contigs. A source of echoes needed a count of 64 and four copies, which
with the rounding to a power of two this circle lacks. And pieces were written only of molecules with eight copies and a quarter of the reads.

**Fix.** A source needs a count of 32 and two copies. Six such circles at 150x and 200x lacked 5% to 86%, and are now wholly in the contigs. Two of the samples still have one or two false bases in their contigs.

Beside repeats that are as deep, no echo is removed, and the circle [can still be cut](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md). So pieces are now written from four copies on, whatever their share of the reads.
That is harmless since [those that a contig holds are left out](young-repeats-are-written-as-pieces-of-a-molecule.md). Six circles beside repeats lost 2,008 of their 18,000 31-mers, and lose 62.
As before, no pieces are written if over a million k-mers are so deep, or if something else is sixteen times as deep.

**Test.** Without the fix, `a_plasmid_of_a_few_copies_is_not_cut_by_its_errors` finds 78% of its circle in the contigs, and `a_plasmid_of_a_few_copies_is_written_beside_repeats_that_are_as_deep` 56% in any file.

**Cost.** A small genome with unresolved repeats has more short alternates. Of a plasmid in one copy beside a variant in four, more is in the alternates instead of the contigs, and less in no file.
The four sets of real reads have the same contigs as before, and five simulated profiles of 1 Mb have as many contigs and bases.

**Independent check.** Three fresh noisy circles at 160x to 240x had 2,000 to 5,000 31-mers in no file, and now have under 140. They get
thousands more false 31-mers in the alternates, and fewer in the contigs. The real reads had the same figures as before.

**A later check.** Four fresh noisy plasmids had half to three quarters of their 31-mers in no file and now have none, and three sets of
real reads have the same counts of contigs and of missing and false 31-mers as before. The chromosome beside such a plasmid can now be cut
where it was whole, but in both samples that were examined it is cut without the plasmid too, before and now. A strain at 20x beside a
relative at 120x is in more pieces (88 contigs for 62 in seven samples), and once lost 38 31-mers.
