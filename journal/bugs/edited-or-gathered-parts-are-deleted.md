# Parts that the user had edited or gathered were deleted

**Found by.** A tester of the operator's tools.

**How it showed.** `--force` deleted parts that had been edited. And if parts were gathered in a folder with their manifest, as the guide says, any assembly into that folder deleted them. Both exited with 0.

**Cause.** Every file with the name of a part was taken for the old assembly's, or for an unfinished job's leftover.

**Fix.** A part that the folder's manifest lists may go only if the receipt covers that manifest, and the part has its checksum. Otherwise the command is refused, as it is
for an edited `contigs.fa`. Parts that no manifest beside them lists were still taken for leftovers, until [a later fix](parts-without-a-manifest-are-deleted.md).

**Test.** `parts_that_the_user_has_edited_or_gathered_are_never_deleted`. Without the fix the first command succeeds.

**Cost.** The publisher reads the old parts in its folder through before it replaces them, as it does whole files.

**Independent check.** About 25 kinds of folder were tried, with `reference`, kept state, three hosts and an edit during the job: with a
plain manifest beside them, the parts always stayed. They were still deleted if that manifest was a link, group-writable or compressed,
which was reported.
