# An upgraded job keeps the misread scores of a BAM file (open)

**Found by.** An independent tester of upgrades, a model.

**How it showed.** `4d8eec97` saved the reads of a BAM file with scores above 63. This version reused them, and gave other contigs than a fresh run, with exit 0.

**Cause.** That release [took such scores for Phred+64](high-scores-in-bam-are-taken-for-phred-64.md), and nothing in a saved batch says which rule made it.

**What was tried.** Nothing. If new batches of BAM and CRAM noted another origin, the old ones would be compared with their file.

**Test.** None, since the fixtures of the upgrade have no such file.
