# Adapters on long reads cut sound contigs

**Found by.** An independent tester of the contigs, a model.

**How it showed.** With 130 foreign bases on each read, the N50 fell from 600 kb to 35 kb. Poor tails and reads that fold back made a few cuts too.

**Cause.** Any read that missed the anchors of 100 bases contradicted its contig.

**Fix.** The outer 200 bases of a read are expected to hit nothing. A read votes for a cut only if it goes on into another place, and does not fold back.

**Test.** `adapters_poor_tails_and_reads_that_fold_back_cut_no_contig`. With `4d8eec97` it fails at its first sample, whose long reads are not used at all.

**Cost.** A misjoin stays if the reads that leave it reach no other contig.
