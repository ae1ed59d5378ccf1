# A command whose file is missing gives the last sample's contigs (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A job was killed, and its file was removed. The staging of the next sample at that path failed, and the same command published the first sample, with a warning in the log.

**Cause.** An interrupted command that is run again counts as meaning the reads that it has saved.

**Why it is open.** Two histories leave the same disks and the same command. In the other, the user has deleted the file once `status` said `saved`, and resumes after a crash, which must work. To demand `--use-saved-pipes` would refuse that. A name or an OUT for each sample tells them apart.

**Test.** `the_same_command_resumes_with_the_pipe_and_the_file_gone` pins the second history.

**Cost.** None.

[The script](../../tests/known/hosts/missing-file-gives-the-last-samples-contigs.py) is expected to fail.
