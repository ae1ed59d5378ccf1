# `evaluate` takes the miscounted runs of HiFi reads for missing sequence (open)

**Found by.** An independent tester who followed the manual, a model.

**How it showed.** The true genome of 6 Mb was said to lack at least 14 kb.

**Cause.** In a repeat of many copies, an error in a run is as frequent as a k-mer of one copy, and is on both strands. The test for errors knows only neighbours that differ by a substitution.

**Tried.** No fix was built. Neighbours with a run of another length have the same first half, so they meet in the same bucket. But they need a rate of errors of their own, and only for long reads.

`the_true_genome_is_expected_to_lack_sequence_by_its_hifi_reads` is expected to fail.
