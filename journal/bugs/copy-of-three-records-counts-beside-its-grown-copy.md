# A file of three records counts beside its grown copy

**Found by.** An independent tester of the stated limits, a model.

**How it showed.** `count` doubled 59,910 of 99,850 counts of a FASTA file of chromosomes.

**Cause.** Copies were known by one digest of four records.

**Fix.** A file also declares the digests of its first one, two and three.

**Test.** `a_file_of_few_records_does_not_count_beside_its_grown_copy`.

**Cost.** Manifests and records have two more fields, with defaults.
