# A name that is used again gives the last sample's contigs if a node's note is damaged

**Found by.** An independent check of an earlier fix.

**How it showed.** In the independent check of [an earlier fix](reused-name-puts-a-closed-stream-into-another-out.md). A
job was killed after its stream was closed, and `inputs.json` was cut or deleted on the one node that names the stream.
The next command, with the same name and another OUT, exited with 0 and the last sample's contigs. So did a local job
with all of its notes cut.

**Cause.** A node that has no note makes one from the present command, and so finds that the command is the same. The
leader compares the OUTs only for a node without the job's manifest.

**Fix.** A note that is made for a folder which may already hold a job matches no command.

**Test.** `a_name_does_not_vouch_for_a_closed_stream_once_the_notes_of_its_command_are_damaged`. Without the fix the
second command exited with 0.

**Cost.** Resuming a closed stream from such a folder takes `--use-saved-pipes`.

**Independent check.** It held. Three nodes of `--peers` were run with another OUT, twice for each case: the note cut, all
notes deleted, the note deleted under `--force`, and the note and the manifests both deleted or both cut. Each run was
refused with exit 1, and `--use-saved-pipes` gave the right contigs. A local job without notes refused a pipe of other
reads. The change for `srun` was only read.
