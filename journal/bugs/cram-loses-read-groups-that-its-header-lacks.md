# CRAM loses the read groups that its header lacks

**Found by.** An independent tester of formats and libraries, a model.

**How it showed.** Two merged runs with the same names were refused as CRAM, and read as BAM.

**Cause.** The library looks for a read group only in its data series.

**Fix.** The tags are searched too.

**Test.** `whatever_samtools_writes_is_read`.

**Cost.** A walk through the tags of each record without a read group.
