# Parts that the user had copied and edited were deleted if no manifest was beside them

**Found by.** A checker of the documents.

**How it showed.** After `cp out/part-* dir`, any assembly into `dir` deleted the parts, even edited ones. So did `--force` in a copy of OUT that had
lost its times and whose manifest was compressed. Both exited with 0.

**Cause.** Parts get their names before the manifest does, so a job that is killed in between leaves some that nothing lists. Every such part was
therefore taken for a leftover, unless a receipt named it and its times showed an edit.

**Fix.** Before a node gives its parts their names, it syncs a hidden slip in the same folder, `.parts-*`, with their lengths and checksums. A slip is deleted
after its parts, and comes back with them if a swap is undone. A part may go only if the folder's own manifest or a slip lists it as it is. Any other refuses the command.
Times now serve only to spare a node at its start the reading of parts. The publisher reads them all.

**Test.** `parts_without_a_manifest_go_only_if_thresh_has_put_those_very_bytes_into_that_folder`. Without the fix the first command succeeds.
The tests of the swap, which kill a writer at each call, show that true leftovers still go.

**Changed tests.** Those tests pass over slips as they do over parts. `a_publisher_that_has_many_old_parts_to_move_is_not_left_out` installs its old parts in one call.

**Cost.** Under `--parts`, one more hidden file and two more syncs for each node. Leftovers are read through before they are deleted, and one that is damaged, or was left by an earlier
version, has to be removed by hand. So have the parts in a copy of OUT that has neither the manifest nor the hidden files.

**Independent check.** Gathered parts, and an edited one with an old time, were refused and kept, while copies of OUT with or without the
hidden files were replaced as asked. In 224 rounds with one or all nodes killed around publishing, the next command always succeeded. The
changed tests are as strict, except that the swap's would not notice a slip that is left behind.
