# Kept state kept the k that was chosen for another `--haplotypes`

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A very heterozygous diploid got other contigs than the reference's when it was run again with the
other setting (`disks/kept-state-ignores-haplotypes`).

**Cause.** The key of the stage that chooses k listed three options by hand, and the choice reads five.

**Fix.** That key, and the one of the pairs, come from a pattern that names every field of `Options`, as that of the
rounds did. A new option does not compile until all three have dealt with it.

**Test.** `kept_state_does_not_keep_the_k_of_another_haplotypes`. Without the fix the contigs differed from those of a
fresh run.

**Cost.** None.

**Independent check.** The reviewers' case holds. The keys were read, and nothing was found.
