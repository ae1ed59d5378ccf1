# An edited file passed if its node was lost before it had compared it

**Found by.** A tester of the operator's tools.

**How it showed.** A job of `--peers` was interrupted, and one host's file was edited so that it kept its size and its ends. The job
was resumed, and that node was killed or paused just after it had joined. The others exited with 0, and with the contigs of the old reads.

**Cause.** Only the stamps that members saw made a file doubtful, so the doubt was lost with the node.

**Fix.** The manifest records each file that a restarted node has shown with a new stamp, in the same step that resumes the job or
admits the node. A team in which nobody sees that file, and nobody knows it to agree with the saved batches, pauses. A later
process of that node replaces the record, and `--gone` drops it.

**Test.** `an_edited_file_does_not_pass_because_its_node_is_lost_before_it_has_compared_it`.
`the_node_of_a_touched_file_is_not_needed_once_it_has_compared_it` shows that the job waits no longer than it must.

**Cost.** The job also pauses if the file was only touched. The manifest and the change of view have one more field.

**Independent check.** The first case now pauses. In 16 more runs the file's node was killed as it joined, as the first or the second node,
with an empty disk, alone into a running job, and with the others restarted too; the job always waited or refused the edited file, and a
file that was only touched resumed. The saved reads were assembled only under `--gone`, or when the node came back without the file.
