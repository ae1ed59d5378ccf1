# Merged mates are taken for long reads, or hide them

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** Beside 60x of long reads among READS, 3,002 of 8,167 short reads were counted. Beside 6x, the long reads joined nothing.

**Cause.** The rule went by the number and the mean of the runs of over 512 bases, which merged 2x300 mates have too.

**Fix.** It goes by the reads of over 600 bases. A first fix went by those of over 1,200, as the manual said. An independent tester, a model, then showed that a third of a Nanopore library with a median of 1,050 counted as short reads.

**Test.** `merged_mates_are_no_long_reads_and_hide_none`, `a_library_with_a_short_median_is_long_as_a_whole_and_merged_mates_are_not`.

**Cost.** Long reads among READS are scanned twice for their totals, and merged mates of over 512 bases once.
