# Heterozygous polyploids were miscounted, some although their true size was given

**Found by.** A developer, in [the third sweep](../subgenomes-or-haplotypes.md#the-third-sweep).

**How it showed.** Three subgenomes that are 2.3% apart, very unevenly, and 0.8% heterozygous were written as one. In fresh sweeps, the true size gave a wrong depth, or "fit no peak", for 42 of 900 polyploids.

**Cause.** Six haplotypes were taken for three or four, since nothing asked whether the pairs allow so few. A given size lost in three ways: a few pairs overruled it, it could not choose two subgenomes unless the
spectrum suggested them, and it could choose no other count once the spectrum seemed sure of one.

**Fix.** Copies from 0.8% apart are subgenomes if the pairs share their reads as six or eight haplotypes do. The pairs of repeats are now fitted too, or triploids would pass that test. A count's likelihood
is weighed against its distance from the given size, and every count that the pairs allow is tried before that size is said to fit nothing. [The fourth sweep](../subgenomes-or-haplotypes.md#the-fourth-sweep) has the figures,
and [some samples are still wrong](some-polyploids-are-still-miscounted.md).

**Test.** `copies_whose_pairs_show_six_haplotypes_are_subgenomes` fails without the fix, and so does the sample of `a_few_pairs_do_not_overrule_the_true_size`. The script's hexaploid is now written 3.1 times.

**Cost.** Subgenomes that are only 1% apart make short contigs when they are kept apart: an N50 of 1 to 2 kb, against 4 to 10 kb for their mosaics. The warning names the options that collapse them.

**Independent check.** Of 14 fresh heterozygous polyploids about 1% apart, three that had been collapsed are now kept apart, and a rough
size now settles one more. None of 34 triploids and autotetraploids or 13 wider allopolyploids changed, and no diploid with a rough size was
newly written twice.
