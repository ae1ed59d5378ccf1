# Young repeats were written as the pieces of a deep molecule

**Found by.** A developer, while checking [an earlier fix](deep-molecule-in-two-variants-is-lost.md).

**How it showed.** A hexaploid of 6 Mb with a few families of young transposons got about 14,100 alternates, where it had 18. They were true but redundant, and the contigs were the same.

**Cause.** That fix knew a molecule by the spectrum alone, in which few deep k-mers with a quarter of the reads may as well be young repeats.

**Fix.** The graph must confirm it. Every copy of a repeat leads into the genome at both ends, and a molecule hardly does. The hexaploid now has 329 alternates, all of them faint. In 16 fresh genomes of young repeats, the most fell from 2,633 to 87.
Judging by the outflow of each level of depth was tried first, and lost four more of 30 molecules, since a variant itself leads out of what both share.

**Test.** Without the fix, `young_repeats_are_not_written_as_pieces_of_a_molecule` finds 269 alternates.

**Cost.** One of those 30 molecules [is partly lost again](noisy-molecule-in-two-variants-is-still-partly-lost.md).

**Independent check.** A fresh hexaploid of 3 Mb fell from 8,498 alternates to 201, and two haploids from over 800 to 15 or fewer, with the
same contigs. But the flanks of a host's repeats now also veto a true molecule in two variants, which is partly lost again.
