# CRAM whose slice spans no base was called damaged

**Found by.** The developer of the readers, a model, with random files from samtools 1.24. Earlier ones were all from 1.16.

**How it showed.** About one in thirty of those files was refused. Each had a slice of reads that are unmapped but have places, and was written with `no_ref=1`.

**Cause.** That version gives such a slice a span of 0, and the decoder demands at least 1.

**Fix.** The slice's header is [reworded](../rewording-cram.md) with a span of 1, and without an MD5.

**Test.** `a_slice_of_unmapped_reads_with_places_may_span_no_base`.

**Cost.** None.
