# High scores in BAM were taken for Phred+64

**Found by.** The developer of the readers, a model, by reading.

**How it showed.** A read with 60 scores of 70 and 40 of 35, as a consensus of several reads has, lost those 40 bases to trimming.

**Cause.** The scores of BAM and CRAM were turned into text, and then went through the guess of the offset that FASTQ needs.

**Fix.** They are taken as the format defines them.

**Test.** `high_scores_are_not_taken_for_phred_64`.

**Cost.** Phred+64 FASTQ that was imported into BAM without converting its scores is no longer trimmed by them.
