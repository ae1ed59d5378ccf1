# Two junctions with one 64-bit hash were taken for one

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Crafted reads gave a contig in two pieces with exit 0, or a panic
(`assembly/junction-fingerprint-collision`).

**Cause.** Cleaning and linking sent only the hash of a junction to its owner.

**Fix.** The hash travels with all words of the junction but the last. Given those it is one-to-one, so the key is
exact.

**Test.** `junctions_with_one_fingerprint_are_told_apart`. Without the fix the contigs differed from the reference's.

**Cost.** The record of an end has 8 bytes more for each 32 bases of k beyond the first 32: 32 to 48 bytes, where it had
24.

**Independent check.** The reviewers' case holds. The fix was read, and nothing was found.
