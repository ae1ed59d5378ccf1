# `--force` deletes the only readable copy of a CRAM file

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** The reference of a CRAM file was lost after its reads had been kept. Another sample with `--force` deleted them.

**Cause.** A file with an unchanged stamp counted as readable again.

**Fix.** CRAM never counts so. To record the reference would have needed a rule for older records too.

**Test.** `force_keeps_the_reads_of_a_cram_file_whose_reference_is_gone`.

**Cost.** Kept or replaced reads of CRAM stay until the user removes them.
