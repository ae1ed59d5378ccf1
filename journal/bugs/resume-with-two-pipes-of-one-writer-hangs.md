# A resume hung if one program wrote two named pipes, and only one had been saved

**Found by.** A tester of the clients.

**How it showed.** The program opened both pipes, and wrote one after the other. The job was killed during the second. The
same commands then hung for ever, with or without `--use-saved-pipes`.

**Cause.** A pipe without a note was opened only after the others had been compared, and one that was vouched for was not
opened at all. The writer waited for that.

**Fix.** If any pipe is compared, all are read side by side, and those without a note are submitted from their spools. A
pipe that is vouched for is read into a spool too while another has no note, though nothing waits for that.

**Test.** `a_job_is_resumed_with_two_pipes_of_one_program_of_which_it_has_saved_one`. Without the fix, the second pipe was
never opened. The case with `--use-saved-pipes` comes after that one, so its hang is known only by reading.

**Cost.** In such a resume, the state folder must have room for a packed copy of the pipes that were not saved, and the job
begins only once they have ended. `--use-saved-pipes` avoids both.

**Independent check.** The script that showed the bug holds. Under `--use-saved-pipes` the saved pipe was gone, had no writer, was silent,
or brought the same or other reads, and each job gave the reference's contigs.
