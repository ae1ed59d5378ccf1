# After `gzip contigs.fa`, the rest of an assembly was replaced without `--force`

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
