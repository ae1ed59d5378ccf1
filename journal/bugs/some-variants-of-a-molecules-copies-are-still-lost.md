# Some variants of a deep molecule's copies were still lost

**Fixed** by [setting aside, and cleaning by the one test](../setting-aside.md). All six indels are written.
The test is `short_deletions_in_the_nuclear_copies_of_a_deep_molecule_are_written`. The rest of this entry describes the rules before that.

**Found by.** A developer, while trying to break [the earlier fixes](nuclear-copies-of-a-deep-molecule-lose-their-variants.md).

**How it showed.** A nucleus at 40x had twenty pieces of a plastid at 4,000x, each with one base of its own.
Six of those were in no file, with no warning. So were three of six short indels in the copies of a plastid at 15,000x, beside 30x.

**Cause.** A variant that stays in the graph is written only if its mates extend it on both sides, and by chance those of one side may not reach back to it. And cleaning knows only the length and the count of a branch, so
it holds an indel to the limit for a substitution, although reads have far fewer of those.

**What was tried.** Letting one side suffice wrote all twenty, and raised a hexaploid's genome fraction from 84.1 to 85.7%. But an error that is on one strand has its mates on one side too, so
[a circle with frequent errors](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md) got 27 wrong contigs instead of none, and that was undone.

**Fix, in part.** Such a variant is now an alternate if its mates agree on one side. Six fresh samples at 1,500x and 4,000x lost 21 of their 120 variants before, and lose 2. A hexaploid of 6 Mb with young transposons gains
311 alternates, which are all true, and its contigs are the same.

**What is left.** The two have mates on neither side. To write those too lost none, but so were the errors of large repeats written: 4 of 550 new alternates in the hexaploid were false, and a noisy sample with 200 copies of a repeat
had 20 false ones for 5. That was not kept.

Indels are kept at 4,000x, by [the limit of chance](variants-among-the-usual-errors-of-a-molecule-are-lost.md). At 15,000x beside 30x, 7 of 12 are still lost. Keeping every faint bubble that has not exactly k k-mers saved 2 of those, and was not kept.
The outer k-mers of an indel are also those of a substitution, so cleaning meets its middle as an island, like the middle of an error.

Eight more samples at 15,000x lost 36 of 80 indels, and what cleaning removed from them was listed. Keeping every island of about k k-mers with half of one copy's count would have saved 20, and made 13 false alternates
where there are 2. Keeping all other branches of that length and count would have saved 14 more, for 7,700 false ones. So shape and count do not decide it, and neither rule was taken.

One fix is left, and was not built: to keep those branches until the end, and to align each with the molecule. The words that the nodes share have no positions and are only a sample, so it needs more than echoes do.
Strands cannot help the variants with mates on neither side, since the even errors of a large repeat are on both strands too.

**Test.** Without the fix, `a_variant_whose_mates_agree_on_one_side_only_is_written` finds 17 of its 20 variants. With it, it finds 19, and so does another seed.

**Changed tests.** That test now also has the case of the former script, at 4,000x, and there demands all twenty variants.

**Cost.** A genome of young repeats has alternates though it is inbred. A molecule with uneven errors has a few more false ones.
With uneven errors, a tester counted up to five times as many false alternates after db68c71c, which holds this fix and three others.

**Independent check.** The former case of twenty variants passes. In nine fresh haploids at 25x or 40x with pieces of a plastid no more true
k-mers were lost than before, and in three fewer; with uneven errors the false alternates rose up to threefold.

**A later check.** Only the text of this entry changed. Four fresh circles at 2,500x with a variant at 100x had every 31-mer of it in some
file, before and now. Indels were not tried.
