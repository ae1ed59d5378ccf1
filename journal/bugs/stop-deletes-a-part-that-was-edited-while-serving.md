# A serving job replaced a part that the user had edited, and exited with 0

**Found by.** A tester of the fixes.

**How it showed.** A job with `--serve --parts` had published, and the user edited one part. At `stop` the job said that the results lacked a second copy,
and published again. The edit was then in no file. It took no fault. With one edited copy it was new with [an earlier fix](success-leaves-a-streams-results-on-one-host-after-a-restart.md).

**Cause.** Parts are named for their epoch, so a team that published twice gave them the same names. They are installed before the swap, and only the swap
[looked for edited parts](edited-or-gathered-parts-are-deleted.md). By then the edit had been overwritten.

**Fix.** The look that comes before any part is installed covers edited parts too. And a team that has published never does so again only for the sake of
copies, since any that is amiss is then the user's doing. The job succeeds with a warning, and every node keeps the reads of a stream. If no copy of some part is
as it was published, the job must publish again, and so fails with the name of the edited file, as it does for an edited `contigs.fa`.

**Test.** `a_part_that_is_edited_while_the_job_serves_stays_and_fails_no_job_that_has_another_copy`, in which the edit is lost without the fix, and
`a_part_of_which_all_copies_are_edited_is_not_published_over`, in which the job then exits with 0.

**Cost.** A publisher reads the old parts in its folder through twice, instead of once, before it replaces them.

**Independent check.** The original case passes. Edits also stayed when the manifests were removed, with own and with shared folders, and
when the holder of the other copy was killed; those jobs failed with the name of the edited part.
