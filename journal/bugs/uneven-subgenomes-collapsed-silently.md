# A tetraploid lost a subgenome with no warning, and its true size did not bring it back

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Subgenomes 2.7% apart, unevenly, gave mosaics that covered 52% of the genome (`figures/uneven-subgenomes-collapsed-silently`).
At an even 1.3% the promised warning was missing (`figures/close-subgenomes-collapsed-without-the-warning`). In both, the true `--genome-size` fitted no peak.

**Cause.** The profile looked for a second copy only above the fullest peak, which here is the one that both copies share.

**Fix.** It also fits two, three and four copies below that peak, measures their divergence in a way that allows for unevenness, and offers each
reading to `--genome-size`. A size that fits no peak no longer silences the warning. [The sweep](../subgenomes-or-haplotypes.md) has the results and the
failures, and shows why a tetraploid at a very uneven 2% can only be warned of: it has the k-mers of the rice hybrid.

**Test.** Without the fix, `subgenomes_that_differ_unevenly_stay_apart` got 209,459 of 400,000 bases, and
`close_subgenomes_are_collapsed_with_a_warning_unless_their_size_is_given` no warning. Four new tests in `rules/tests/profile.rs` got wrong sizes or no doubt.

**Changed tests.** `a_given_size_chooses_between_a_diploid_and_a_tetraploid` reads the field `copies`, which was `two_copies`.

**Cost.** Up to three more fits on each node, of about 15 ms each. The rice hybrid and some diploids from 0.8% on now get the warning, with the same contigs at 40x.
A diploid at an uneven 2% is now written twice, with the warning, as one at an even 2% was. Subgenomes that stay apart make shorter contigs than their mosaics did.

**Independent check.** A fresh tetraploid and an octoploid, unevenly 3% apart, stayed apart with reads of 125 bases. Five diploids of 0.5% to 1%, with 5% to 15% of their
sequence in one haplotype only, were still written once, but all now draw the warning. Three nodes and `reference` gave the same bytes for the three
samples that were compared. [Very uneven subgenomes](very-uneven-subgenomes-are-collapsed.md),
[close heterozygous ones](genome-size-does-not-settle-close-heterozygous-subgenomes.md) and [diploids at 2%](unevenly-heterozygous-diploid-is-written-twice.md)
were dealt with later. The guide's promise had been given an exception, which was taken out again. The changed test only follows a field's new name.
