# A job with a FASTA input repeated its stages in every allocation

**Found by.** An independent tester of the state and of other users, a model.

**How it showed.** `scaffold` saved its assembly anew in each allocation, took that for progress, and had not ended after ten.

**Cause.** The key of that checkpoint was new in each process, so that no process would take an older version of the file.

**Fix.** The key is that of the paths. The checkpoint lists the versions that it was read from. The same job now ends in three allocations.

**Test.** `a_later_process_takes_the_saved_genomes_only_while_their_files_are_as_they_were`.

**Cost.** None.
