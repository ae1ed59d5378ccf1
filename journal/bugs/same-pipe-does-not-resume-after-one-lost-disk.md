# The same piped reads did not resume a job once their node had lost its disk

**Found by.** A tester of the core.

**How it showed.** All nodes of `--peers` died after a pipe had been saved, and its node lost its disk. The same commands, with the
same reads, exited with 1 and asked for `--use-saved-pipes`, under which the pipe is not compared at all.

**Cause.** Only the note in the node's folder could show before the start that the pipe brought the same reads.

**Fix.** The job is resumed, and waits for that pipe as for a stream that is open. The node compares it with the stream's checksum,
and closes the stream again. If it has brought other reads or none, the job is refused on all nodes, and keeps what it has saved.

**Test.** `peers_resume_with_the_same_pipe_and_no_other_when_its_node_has_lost_its_disk`.

**Cost.** Other reads are refused only once they have been read through. The manifest has one more field.

**Independent check.** The first case passes, and so did 17 more, with other reads, a part of the reads or none, a pipe slower than the
pause limit, two lost disks, and the pipe's node killed while it compared. Other reads were never accepted, and the right ones resumed the
job afterwards. If that node stays away, the message wrongly asks for the rest of an open stream, and does not name the node.
