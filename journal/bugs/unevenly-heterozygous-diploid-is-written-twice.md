# A diploid that is unevenly 2% heterozygous is written twice unless its size is given, which no rule can mend (open in part)

**Found by.** An independent check of an earlier fix.

**How it showed.** In `figures/unevenly-heterozygous-diploid-is-written-twice`, a diploid of 300 kb gives 602 kb, with the warning of doubt. At
`9a3407d` it gave 318 kb. In [the sweep](../subgenomes-or-haplotypes.md#the-sweep), 2 of 18 diploids at 2% have the right size, against 11 before.

**Cause.** [The fix for uneven tetraploids](uneven-subgenomes-collapsed-silently.md) takes these reads for a tetraploid's.

**Why no fix is possible.** A cell with the chromosomes A and B, and one with A, A, B and B, give each fragment with the same chance. The first is a
diploid, to be written once. The second is an inbred tetraploid, to be written whole. The result depends only on the reads and the options, so
without an option it is wrong for one of them. The default keeps both copies, which loses nothing, and warns.

**Test.** `the_same_reads_are_of_a_diploid_and_of_a_tetraploid_and_its_size_gives_each` sequences both cells, and finds the files equal byte for byte. It
then demands the warning, and one copy or both from `--genome-size` alone, at three degrees of unevenness. It is a proof and no fix, so it passed before too.

**Cost.** None.

**Changed tests.** That test replaces the script, and the case is now under [what is not promised](../../tests/promises.md#what-is-not-promised).

**Independent check.** The proof holds, and the test is stricter than the script in all but the default, which cannot be right for both. Two copies made from rice, 2.1% apart, give 2.06 copies with the warning, and 1.02 or 2.06 with either size.
But the guide had come to keep subgenomes apart "unless their reads are also those of a heterozygous sample", which is always so, and promised nothing. It now excepts only two subgenomes whose differences crowd together.
