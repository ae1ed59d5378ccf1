*Its fix has been replaced by [evaluating with one test](../evaluating-by-one-test.md). Its tests remain.*

# `evaluate` called a third of a true polyploid falsely duplicated

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A hexaploid 2% apart at k=23 had half of its size, and no doubt was stated (`figures/evaluate-calls-a-subgenome-falsely-duplicated`).

**Cause.** The profile [missed the copies](uneven-subgenomes-collapsed-silently.md) below the fullest peak, and the assembly was asked only if the profile had a doubt.

**Fix.** The profile finds them. If the assembly has the shared k-mers two to four times, and has the k-mers of the lowest peak once, it is believed, and the log says so as
`run.json` does. Two copies under 0.8% apart still count as alleles, which the report says. [The sweep](../subgenomes-or-haplotypes.md#the-sweep) has the results.

**Test.** `close_subgenomes_are_not_duplicated_although_the_peak_that_they_share_is_the_fullest` got twice the depth without the fix.

**Cost.** Both haplotypes of a hybrid in one file, from 0.8% apart on, now pass for subgenomes, with the doubt stated. Those of the rice hybrid were called 79% duplicated.

**Independent check.** Of a true octoploid of 440 kb, 1.5% apart, 337 k-mers are called duplicated, against 232,486. Both haplotypes of a diploid at 0.6%
are still called so. At 1% the figure fell from 65,493 to 436, which is the cost above. The doubt is stated, but `evaluate` has no `--genome-size` to settle it.
