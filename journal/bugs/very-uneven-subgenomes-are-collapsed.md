# Subgenomes whose differences crowd together were collapsed with no warning of doubt, or with a false one

**The rule that is described here is gone.** [A simpler one](../uneven-subgenomes.md) has replaced it.

**Found by.** An independent check of an earlier fix.

**How it showed.** In `figures/very-uneven-subgenomes-are-collapsed`, a tetraploid that is 2.1% apart and 0.4% heterozygous was collapsed at 10x, and only
the low coverage was named. A hexaploid, 2.5% apart, was collapsed with the warning that its copies were 0.24% apart. Others were said to have a contaminant.

**Cause.** Dense differences make no pairs of k-mers that differ in one base. So they were not counted, and what each subgenome has alone looked unrelated to the genome.

**Fix.**

- Beside subgenomes, or three or four haplotypes, unrelated sequence at the depth of one of them is their own. Three or four copies are taken for subgenomes if their differences
  crowd together, with the warning of doubt. The script's hexaploid is now written whole.
- Two copies draw the warning if their differences crowd together, or if their pairs share the reads unevenly, as those of heterozygous subgenomes do.
  It says that the divergence may be more than was counted.
- A contaminant at a half, a third or a quarter of the depth is said to be in doubt, and the size of so many subgenomes settles that.
- The log of every other sample that is heterozygous, or whose alleles are collapsed, states the doubt too. That is all that is said of two subgenomes which are
  identical but for a twelfth of their length, at 25x each: their own k-mers then make no peak that stands clear.

**What cannot be fixed.** The script's two tetraploids are still collapsed unless their size is given. The first has
[the very reads of a diploid](unevenly-heterozygous-diploid-is-written-twice.md), and the second those of an autotetraploid. The default could only be moved, and
they [measure as the rice hybrid does](../subgenomes-or-haplotypes.md#what-the-reads-cannot-decide), which would then be written twice. Nor can a hexaploid be
decided: no diploid resembles it, but a triploid has its reads. There the default has been moved, since keeping the copies loses nothing. It still collapsed 2 of the
heterozygous ones from 2% on in [the second sweep](../subgenomes-or-haplotypes.md#the-second-sweep), both with the warning.

**Test.** Without the fix, `three_subgenomes_that_differ_very_unevenly_stay_apart` got one copy, `what_each_of_three_copies_has_alone_is_no_contaminant` a contaminant, and
`thin_reads_of_two_heterozygous_subgenomes_draw_the_warning_of_doubt`, `a_contaminant_that_could_be_part_of_two_subgenomes_is_said_to_be_in_doubt` and
`a_heterozygous_sample_without_a_warning_has_the_doubt_in_its_log` no word of doubt.

**Cost.** A diploid with much sequence in only one haplotype draws the warning from about 0.35% on. Such a triploid or autotetraploid is written
with all of its copies unless its size is given. The rice hybrid and the three samples of real pairs give the same contigs as before.

**Changed tests.** The script is gone. It demanded that both tetraploids be written whole without a size.

**Independent check.** Three very uneven subgenomes made from rice, 2.3% apart, get the right size and no contaminant. Two are collapsed with the warning, and their size keeps them apart. But "cannot be fixed" is shown only for two, which
measure as the hybrid does that must be written once. The collapse of three or four is now [an open bug](some-polyploids-are-still-miscounted.md). Uneven coverage also gave [wrong sizes without the warning](close-subgenomes-get-a-wrong-size-in-silence.md).
