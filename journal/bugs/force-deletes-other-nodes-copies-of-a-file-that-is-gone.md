# `--force` deleted the saved reads of a file that was gone, on the nodes of `--peers` that had not named it

**Found by.** An independent check of an earlier fix.

**How it showed.** One node named another file, and set its folder aside. The others named what they had before, took their
folders into the new job, and deleted them on its success.

**Cause.** The manifest of a displaced job was kept only for its streams.

**Fix.** It is kept for any batches. On success the folder is judged once more as that job's, by the rule for all others.

**Test.** `force_does_not_cost_a_file_that_is_gone_its_copies_on_nodes_that_do_not_name_it`. Without the fix the second host
has none of its batches.

**Cost.** Disk: a file that only another host has counts as gone, so its old batches are set aside. To resume from them, the user has
to rename the folders.

**Independent check.** A local job's batches of a file that was gone were set aside, also with its manifests deleted,
its notes, or both. So were those of a file that had grown. [Those of a file that was edited in its
middle](force-deletes-the-batches-of-an-edited-file.md) were deleted. The case under `--peers` was only read.
