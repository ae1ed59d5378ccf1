# Young repeats were written as the pieces of a deep molecule

**Found by.** A developer, while checking [an earlier fix](deep-molecule-in-two-variants-is-lost.md).

**How it showed.** A hexaploid of 6 Mb with a few families of young transposons got about 14,100 alternates, where it had 18. They were true but redundant, and the contigs were the same.

**Cause.** That fix knows a molecule by the spectrum alone, in which few deep k-mers with a quarter of the reads may as well be young repeats.
An alternate that a contig holds is left out, but none of under 64 k-mers was looked for, and nearly all of these pieces are shorter.

**A fix that was undone.** In b3e324bf the graph had to confirm it. Every copy of a repeat leads into the genome at both ends, and a molecule hardly does. The hexaploid then had 329 alternates, all of them faint. In 16 fresh genomes of young repeats, the most fell from 2,633 to 87.
Judging by the outflow of each level of depth was tried first, and lost four more of 30 molecules, since a variant itself leads out of what both share.

But the fix lost sequence, which is worse: of [a noisy molecule](noisy-molecule-in-two-variants-is-still-partly-lost.md), and of [molecules beside a genome with repeats](molecule-in-two-variants-is-lost-beside-repeats.md).

**Fix.** Alternates of any length are looked for in the contigs, so the repeat need not be told from a molecule. Three genomes with 60 young copies have 27 alternates for 889, and four with 200 longer
ones have 1,293 for 5,039. No contig holds any of those that are left. The contigs are the same, and so are the 31-mers that are in no file.

**Test.** `the_pieces_of_a_young_repeat_are_no_alternates_if_a_contig_has_them` finds 283 of its 289 alternates in the contigs without the fix.
`an_alternate_that_a_contig_holds_is_left_out_however_short_it_is` compares the cluster with the reference.

**Cost.** If any sequence has under 64 k-mers, there is one more reduction, of 0.5 MB, and the k-mers of the contigs are ranked twice. A young repeat that the pairs cannot resolve, or that is read without pairs, still gives many
short alternates, which have sequence that no contig has.

**Independent check.** With the undone fix, a fresh hexaploid of 3 Mb fell from 8,498 alternates to 201, and two haploids from over 800 to 15 or fewer, with the
same contigs. But the flanks of a host's repeats also vetoed a true molecule in two variants, which was partly lost again.

**A later check.** Three fresh genomes with 70 young copies had one or two alternates instead of about 200, and no more 31-mers in no file.
In six other samples no contig held any of the 1,146 alternates, and one and four nodes gave the reference's bytes.

**A later check.** A fresh hexaploid with young transposons has 31 alternates for 1,435, with as many contigs and as many 31-mers in no
file. The alternates were the same as the reference's on 1, 3 and 7 nodes, with little memory, and with a node killed. Single reads of a
bacterium with repeats now give 100 short alternates for none.
