# `thresh check` passed a shared OUT that had lost all parts of two hosts

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Four parts had no copy left (`files/check-passes-though-parts-are-gone`).

**Cause.** A host of which no file was left was taken to have an OUT of its own.

**Fix.** The receipt lists the parts that were written in its folder, and `check` demands each.

**Test.** `a_shared_folder_that_has_lost_all_parts_of_a_host_is_not_whole`. Without the fix the folder passed.

**Cost.** The receipt grows by a name for each part.

**Independent check.** The script holds, and names a missing part. Reading the fix found no gap.
