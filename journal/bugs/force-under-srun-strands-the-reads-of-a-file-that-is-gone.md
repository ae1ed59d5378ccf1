# Under srun, the reads that `--force` had set aside were never found again

**Found by.** An independent check of an earlier fix.

**How it showed.** A job had saved a file that was then deleted. `--force` with other reads set its folders aside, and the old
command then failed with `No such file or directory`, though the guide says that it finds them.

**Cause.** The record of the old lineage went with the success of the new job, and only a recorded lineage is resumed.

**Fix.** If there is no record, and a command names a file that is gone, it takes the lineage of the folders that wait for that very
command. That is not done for a job with a stream, which `--force` never replaces under `srun`, and which the user has to abandon.

**Test.** `the_reads_of_a_file_that_is_gone_come_back_with_their_command_after_force_has_set_them_aside`. Without the fix the
same commands, run by hand, failed as above.

**Cost.** None. The folders still wait for as long as the new job has state of its own.

**Independent check.** By reading only, and no fault was found.
