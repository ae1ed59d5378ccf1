# Copies of one BAM file count twice

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** Two hosts had the same records at one path, compressed differently. Every count was doubled, with exit 0.

**Cause.** BAM and CRAM were known by their first compressed bytes.

**Fix.** They are [compared by their saved reads](../knowing-a-source-by-its-reads.md), as pipes are. That also covers another order or format.

**Test.** `the_reads_of_bam_or_cram_do_not_count_twice_in_any_format_or_order`.

**Cost.** The refusal comes after reading. BAM or CRAM is read back once if another host names other files, or if another source has equally many reads.
