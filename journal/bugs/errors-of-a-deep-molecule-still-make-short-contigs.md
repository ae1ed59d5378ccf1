# Errors of a deep and noisy molecule could still make short contigs

**Found by.** A developer, while sweeping [the fix for chains of errors](chains-of-errors-of-a-deep-molecule-make-contigs.md).

**How it showed.** Four of twenty circles at 1,000x to 4,000x had one or two false contigs of 230 to 450 bases, with no warning. Their reads had 0.4% or 0.6% errors.

**Cause.** Twelve such contigs were traced through every pass of cleaning. Each came from a chain of errors with a mean count of 1.2 to 2.9. Seven had no branch off the molecule at all, and the others
hung on it by one end and on further errors by the other. At a great k most errors are in about two reads, so their k-mers end in dead ends, and a single read with two errors can bridge those.
By its length, its count and its ends, such a chain is a piece of a thinly read stretch, so no limit on those could tell the two apart.

**Fix.** A chain differs from a thin stretch in that it spells the molecule between its errors. After the last cleaning, every node gets a sample of the 19-mers of the long and deep unitigs. A short and rare unitig
of whose 19-mers [over a third](noisy-deep-genome-is-still-cut-beside-other-dna.md) are among those is an *echo*, and leaves the graph. If it is longer than two errors make it, it becomes an alternate.

Of 48 fresh circles of 12 kb at 1,000x to 4,000x, with 0.4% or 0.6% errors, half had pieces in the nucleus. They had 24 wrong contigs before, and 6 now. Those six are in two samples at 1,000x with uneven errors,
which show [the bug of frequent errors](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md).

**Test.** Without the fix, `errors_that_lose_touch_with_their_deep_molecule_make_no_contig` finds one to three more contigs, on each of the three seeds that were tried.

**Changed tests.** That test now also has the case of the former script, with no piece in the nucleus, and there allows no other contig to have a single 31-mer of the circle.

**Cost.** A graph with anything deeper than a count of 64 takes up to six more reductions, of which two carry up to 0.6 MB, and two more compactions. Only the 65,536 deepest words are compared, which is about 260 kb of
sequence. Stretches at 8x between pieces of the molecule lost no more than before, in six samples.
But a tester found that stretches at 7x to 8x which hold pieces of the molecule lost 17 to 163 more 31-mers in 6 of 21 samples, and fewer in 5.

**Independent check.** The former script passes, and about 150 fresh samples showed no new kind of wrong contig but the inexact consensus of
a collapsed tandem array. Stretches at 7x or 8x that hold pieces of the molecule lost 17 to 163 more 31-mers in six of 21 samples, and fewer
in five.

**A later check.** Four fresh circles at 2,000x with 0.8% errors made no false contig, before or now. The looser test of an echo costs thin
DNA that resembles a plasmid: six samples at 12x, with stretches 4% from a plasmid at 300x, have 1,756 of their 144,000 31-mers in no file,
for 1,028 before.
