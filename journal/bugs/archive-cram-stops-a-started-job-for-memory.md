# CRAM of the archive profile stops a started job for memory

**Found by.** Two independent testers, both models.

**How it showed.** The job failed with the memory that it had asked for.

**Cause.** A container of 15 Mb goes into one batch, and 10 Mb were allowed for.

**Fix.** The largest of the first 16 containers counts towards the size of a batch.

**Test.** `large_containers_and_many_scaffolds_of_cram_keep_within_the_least_memory`.

**Cost.** About 33 MB more for each thread with such a file. Manifests and records have one more field, with a default.
