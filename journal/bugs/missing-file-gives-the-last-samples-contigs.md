# A command whose file is missing gives the last sample's contigs (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A job was killed, and its file was removed. The staging of the next sample at that path failed, and the same command published the first sample, with a warning in the log.

**Cause.** An interrupted command that is run again counts as meaning the reads that it has saved.

**What no fix can do.** Two histories leave the same disks and the same command. In the other, the user has deleted the file once `status` said `saved`, and resumes after a crash. The manual of `4d8eec97` promises that this works.

**What was tried.** For a while such a command was refused unless it had a `--job-name` or `--use-saved-pipes`. That mended the first history, and refused the second, as well as a requeued job of the example script on one host.
It was undone, since ordinary use must need no new option. A name or an OUT for each sample tells the two apart.

**Test.** `the_saved_reads_of_a_file_serve_only_a_command_that_is_known_to_mean_them` pins the second history.
[The script](../../tests/known/hosts/missing-file-gives-the-last-samples-contigs.py) is expected to fail.
