# A broken link to new reads passed for archived reads

**Found by.** An independent tester of panels, a model.

**How it showed.** After `ln -sf` with a wrong relative target, the workflow exited with 0 beside the old table.

**Cause.** Any error of `stat` meant that a file was archived.

**Fix.** Only a missing file is. A broken link counts as that only if the job has read through the same link, as where a facility has removed its delivery.

**Test.** `test_a_broken_link_stands_for_archived_reads_only_if_the_job_has_read_through_it`. It fails without the fix.

**Cost.** None.
