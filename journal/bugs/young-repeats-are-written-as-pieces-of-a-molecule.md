# Young repeats are written as the pieces of a deep molecule (open)

**Found by.** A developer, while checking [an earlier fix](deep-molecule-in-two-variants-is-lost.md).

**How it showed.** A hexaploid of 6 Mb with a few families of young transposons got about 14,100 alternates, where it had 18. They were true but redundant, and the contigs were the same.

**Cause.** That fix knows a molecule by the spectrum alone, in which few deep k-mers with a quarter of the reads may as well be young repeats.

**A fix that was undone.** In b3e324bf the graph had to confirm it. Every copy of a repeat leads into the genome at both ends, and a molecule hardly does. The hexaploid then had 329 alternates, all of them faint. In 16 fresh genomes of young repeats, the most fell from 2,633 to 87.
Judging by the outflow of each level of depth was tried first, and lost four more of 30 molecules, since a variant itself leads out of what both share.

But the fix lost sequence, which is worse: of [a noisy molecule](noisy-molecule-in-two-variants-is-still-partly-lost.md), and of [molecules beside a genome with repeats](molecule-in-two-variants-is-lost-beside-repeats.md).
Still to try are an outflow for each connected part of the deep sequence, and leaving out the pieces that a contig spells.

**Test.** [Its script](../../tests/known/figures/young-repeats-are-written-as-pieces-of-a-molecule.py) is expected to fail.

**Independent check.** With the undone fix, a fresh hexaploid of 3 Mb fell from 8,498 alternates to 201, and two haploids from over 800 to 15 or fewer, with the
same contigs. But the flanks of a host's repeats also vetoed a true molecule in two variants, which was partly lost again.
