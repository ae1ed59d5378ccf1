# After `gzip contigs.fa`, another sample's kept reads replaced the result

**Found by.** A tester of faults and sequences of commands on the first release.

**How it showed.** Two samples were staged at one path in turn, and the second kept its reads. The staged files were deleted, and the first's contigs were compressed. `assemble --force` then put the
second's contigs into the first's OUT, and `evaluate` judged the first by the second's reads. Both exited with 0. `chmod -R g+w OUT` misled `evaluate` in the same way.

**Cause.** Kept reads were used unless a result spoke against them, and a result without its last file, or with a receipt that could not be trusted, did not speak.

**Fix.** The rule is turned round: they are used only if something speaks for them. A receipt speaks whatever has become of its files, and one that cannot be trusted speaks against all reads. See [the record](../one-record.md).

**Test.** `a_result_whose_contigs_are_compressed_still_says_which_reads_are_meant` and `a_receipt_that_cannot_be_trusted_lets_no_kept_reads_in`.
