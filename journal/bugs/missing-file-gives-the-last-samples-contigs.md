# A command whose file was missing gave the last sample's contigs

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A job was killed, and its file was removed. The staging of the next sample at that path failed, and the same command published the first sample, with a warning in the log.

**Cause.** An interrupted command that was run again counted as meaning the reads that it had saved. But the same disks and the same command are left by a user who deletes a file once it is saved, and resumes after a crash.

**Fix.** A refusal is safe in both histories. Saved reads stand in for a file only if a result shows them to be the ones meant, or on the user's word. The message names `--use-saved-pipes`.
The example script gives that word for a job that its own submission has begun. Under `srun` the tasks decide once, from the findings of all: a host that lacks the file is not heard while any other sees it.

**Test.** `an_interrupted_command_whose_file_is_gone_needs_the_users_word`, which exited with 0 without the fix, and the table in `record/decide/tests.rs`.

**Cost.** To resume a job without a name after its file has been deleted takes `--use-saved-pipes`.
