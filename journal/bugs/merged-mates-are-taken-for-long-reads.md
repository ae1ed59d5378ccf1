# Merged mates are taken for long reads, or hide them

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** Beside 60x of long reads among READS, 3,002 of 8,167 short reads were counted. Beside 6x, the long reads joined nothing.

**Cause.** The rule went by the number and the mean of the runs of over 512 bases, which merged 2x300 mates have too.

**Fix.** The reads of over 1,200 bases are counted, as the manual always said.

**Test.** `merged_mates_are_no_long_reads_and_hide_none`.

**Cost.** Long reads among READS are scanned twice for their totals, and merged mates of over 512 bases once.
