# A failure while `--force` swapped two assemblies deleted both

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** One failed rename, or a peer that died at the barrier within the swap, left OUT empty
(`files/failure-in-the-swap-loses-both-assemblies`). So did a full disk (`files/full-out-loses-the-old-assembly`), and a
forced `--parts` job whose drafts another job had deleted
(`files/parts-delete-a-finished-assembly-without-a-replacement`).

**Cause.** The old files were moved into the writer's private folder, and that was deleted with all that it held
whenever the writer ended. The receipt was made, and the team waited, while they were there.

**Fix.** A private folder is now cleared under two rules: a new assembly that has not got its last file goes, and a file
that was set aside comes back if the receipt in OUT lists it. A writer that fails does that itself; after a kill, the
next writer or command does. All drafts and receipts are synced and looked at before the first move, and no barrier lies
within the swap. Other folders lose their old assembly only after rank 0 has published.

**Test.** The tests in `crates/files/tests/swap/faults.rs` put an error, a kill, a power cut and another writer at each
call of the swap and of undoing it. Without the fix the sweeps of errors, and of kills and power cuts, found a folder
with no assembly. So did `a_peer_that_dies_during_the_swap_does_not_cost_both_assemblies`, and
`the_next_command_puts_back_the_assembly_that_a_killed_job_was_replacing` found the next command replacing it without
`--force`.

**Cost.** About ten more syncs in a swap. The receipt has two optional fields, `pending` and `parts`. `thresh check` may
now change OUT, by putting an assembly back.

**Changed tests.** `a_swap_that_stops_at_any_new_file_leaves_no_contigs_and_needs_no_force_to_complete` demanded the
loss. It is now `a_swap_that_stops_at_any_new_file_leaves_the_old_assembly`, with the same faults. The random sequences
of commands judged `check` by what OUT had held before `check` put the old assembly back. After a kill they now judge
OUT at once and again after a `check`, and demand that an assembly is there then.

**Independent check.** The three scripts hold. In 1,268 rounds, a writer ran beside three threads that undid its swap or
published another, without locks and with random delays, and one whole assembly was always left.
`a_command_that_takes_a_live_writer_for_dead_leaves_one_whole_assembly` keeps a simpler form of that. The test of an
overtaken undoing fails without the retry after a file has gone, and without the allowance for a quicker process; it does
not notice if the second listing of the private folder is left out. Two bugs were found and fixed: [open contigs on
NFS](open-old-contigs-on-nfs-fail-later-commands.md), and [a success before the final
receipt](success-is-reported-while-the-swap-can-be-undone.md). Both changed tests are sound. The first now stops before
any file is moved, but the sweeps stop at every call. The sequences demand more than before, though after a kill it is
now always `check` that undoes the swap; other commands do so in the sweeps and in a test of the rig. Seeds 0 to 299
passed on a loaded machine, alone and beside the neighbour.
