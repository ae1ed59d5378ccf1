# A name that was used again put the last sample's closed stream into the next one's OUT

**Found by.** An independent check of an earlier fix.

**How it showed.** In the independent check of [what a name vouches for](host-restart-after-closing-fails-the-job.md). A job was killed after its stream was closed. The next command had the same name
and `--state-dir`, and another OUT. It exited with 0 and the last sample's contigs in two cases: as a local job, and under `--peers` if the only node that named the stream had lost its folder.

**Cause.** Only a node of `--peers` compared its OUT with the one that its state began with, and it needed its own folder for that.

**Fix.** A local command compares them too. For a node of `--peers` without the job's manifest, the leader does.

**Test.** `a_name_that_is_used_again_does_not_put_the_last_closed_stream_into_another_out`, in which the next command resumes the job without the fix, and
`a_closed_stream_is_not_resumed_into_another_out_because_the_node_that_names_it_has_lost_its_folder`, in which it exits with 0.

**Cost.** In those two cases, resuming a closed stream into another OUT takes `--use-saved-pipes`. After the second, so does going back to the first OUT, since the refused command has made that node's folder.

**Independent check.** The next command was refused, and again when repeated, as a local job and under `--peers` with
one or two folders lost. [With only a note damaged](reused-name-passes-once-a-note-is-damaged.md), it exits with 0 and
the last sample's contigs.
