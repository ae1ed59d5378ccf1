# Close subgenomes got half or twice their size, with no warning of doubt

**Found by.** A developer, while sweeping profiles with uneven coverage.

**How it showed.** Seven of 400 samples were polyploids, 0.5% to 1.6% apart, that got a half to two thirds of their size, and their true size "fits no peak". Three hexaploids that were also 0.8% heterozygous got nearly
twice theirs. None had the warning of doubt.

**Cause.** Where peaks are wide, the fit took what two of three subgenomes share for one copy, and the shared peak for one and a half. That looked like two distant subgenomes, so no others were
looked for. In the second case the alleles had the most k-mers, and passed for one copy.

**Fix.** A fit that has more at one and a half copies than at two is not of two subgenomes. If the heaviest peak has over 3.5 times the depth of what seems to be one copy, three or four subgenomes are
fitted below it, and are kept apart. Their alleles count as evidence of three. Without a size such samples are often still wrong, but they draw the warning, and the true size settles most.

**Test.** Without the fix, `three_close_subgenomes_that_are_read_unevenly_do_not_pass_for_two_distant_ones` gets 52% of the size and `the_alleles_of_close_subgenomes_do_not_pass_for_one_copy` 195%, both without doubt.

**Cost.** None was seen: [as many diploids](../subgenomes-or-haplotypes.md#the-third-sweep) draw the warning as before.

**Independent check.** Seventeen fresh samples of one to three subgenomes, 0.8% to 4% apart, gave the same length of contigs before and
after, with and without their size, and no diploid was written twice. Their coverage was even, so the case of the entry was checked only by
reading, which found no fault.
