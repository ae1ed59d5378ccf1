# A command whose file is missing gives the last sample's contigs (open in part)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A job was killed, and its file was removed. The staging of the next sample at that path failed, and the same command published the first sample, with a warning in the log.

**Cause.** An interrupted command that is run again counts as meaning the reads that it has saved.

**Fix for links.** `ln -sf` succeeds though its target is missing, so that is how staging fails without a word. The record now has the user's links on the paths of the reads. If a path that leads nowhere has another, the command is not the same.
It is then refused unless a name, a result or `--use-saved-pipes` vouches for it. The site's links do not count, since they may differ between hosts.
An independent tester of mounts and links, a model, showed that a link behind another was missed at first.

**What no fix can do.** A copy that has failed leaves no such trace. Two histories leave the same disks and the same command. In the other, the user has deleted the file once `status` said `saved`, and resumes after a crash. The manual of `4d8eec97` promises that this works.

**What was tried.** For a while such a command was refused unless it had a `--job-name` or `--use-saved-pipes`. That mended the first history, and refused the second, as well as a requeued job of the example script on one host.
It was undone, since ordinary use must need no new option. A name or an OUT for each sample tells the two apart.

**Cost.** A user who has linked the same reads anew, and then lost those too, needs `--use-saved-pipes`. Records of earlier releases have no links.

**Test.** `an_interrupted_command_does_not_mean_its_saved_reads_once_their_link_points_elsewhere`. `the_saved_reads_of_a_file_serve_only_a_command_that_is_known_to_mean_them` pins the second history.
[The script](../../tests/known/hosts/missing-file-gives-the-last-samples-contigs.py) is expected to fail.
