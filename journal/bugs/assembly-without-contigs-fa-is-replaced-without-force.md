# After `gzip contigs.fa`, the rest of an assembly was replaced without `--force`

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** The next job in that OUT deleted the scaffolds, the graph and the reports, and exited with 0
(`files/assembly-without-contigs-fa-is-replaced-without-force`).

**Cause.** A folder without its last file was taken for an interrupted swap.

**Fix.** A receipt now says whether its swap is still pending. OUT holds an assembly for as long as any other receipt is
there.

**Test.** `no_file_of_an_earlier_assembly_stays_beside_new_contigs` and
`an_assembly_without_its_last_file_is_still_replaced_only_by_force`. Without the fix the unforced command succeeded.

**Cost.** Deleting `contigs.fa` no longer frees OUT. That takes `--force`, or deleting the receipt with the files.

**Changed tests.** The first of those tests demanded the bug. It now demands the refusal, and then the same result under
`--force`. The random sequences of commands took such an OUT for free too. They make the same moves, allow the refusal,
and now demand that the rest stays without `--force`. `force_starts_afresh_once_a_changed_file_has_been_refused` freed
OUT by deleting `contigs.fa`, and now deletes all results.

**Independent check.** The script holds. The test of killed writers ran another command before it took the contigs away,
and so missed [a bug](success-is-reported-while-the-swap-can-be-undone.md). The first changed test did demand the bug,
and is now stricter. `force_starts_afresh_once_a_changed_file_has_been_refused` and
`a_job_that_starts_afresh_does_not_use_the_batches_of_a_file_that_has_changed_since` differ only in how they free OUT,
and demand what they did.
