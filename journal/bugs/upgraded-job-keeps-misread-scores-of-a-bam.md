# An upgraded job kept the misread scores of a BAM file

**Found by.** An independent tester of upgrades, a model.

**How it showed.** `4d8eec97` saved the reads of a BAM file with scores above 63. This version reused them, and gave other contigs than a fresh run, with exit 0.

**Cause.** That release [took such scores for Phred+64](high-scores-in-bam-are-taken-for-phred-64.md), and nothing in a saved batch said which rule made it.

**Fix.** New batches of BAM and CRAM note another origin than their file's bare stamp. So the old ones are compared with the file, and made anew if it has that stamp and gives others.
A flag in every record would have had text compared too, of which this version refuses some that the release has saved.

**Test.** `batches_that_the_second_release_has_misread_from_bam_are_made_anew`.

**Cost.** Each resume of such a job reads its BAM and CRAM through, and needs the reference of CRAM. If the file is gone, its saved reads are used as they are.
