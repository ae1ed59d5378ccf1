# A failed `stat` left an old sample's scaffolds beside new contigs

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `assemble --force` and `check` both exited with 0
(`files/failed-stat-leaves-old-scaffolds-beside-new-contigs`). By reading, a node outside the team also exited with 0
beside an old assembly whose receipt it could not read.

**Cause.** Any error in looking at a file, listing a folder or reading a receipt was taken to mean that there was none.

**Fix.** Those questions now give a `Result`, and only `NotFound` means absent.

**Test.** `a_node_that_was_left_out_fails_if_it_cannot_tell_what_its_out_holds` saw exit code 0 without the fix.
`a_file_of_the_old_assembly_that_cannot_be_looked_at_is_not_left_beside_the_new` found the old scaffolds.

**Cost.** A node that cannot read its own OUT at the end exits with 75, though the job has succeeded. Its message says
where the contigs are.

**Independent check.** The script holds, and names the file and its error. Reading the swap found no error that is still
taken for an answer.
