# A node that had read a pipe, and missed the end of its job, blocked the next job of that name

**Found by.** A developer, while reading how pipes are compared.

**How it showed.** One of three peers had saved its pipe and was killed, and the others finished. In the next job of that
name it refused its new pipe as "other reads", and the rest waited for it until the pause limit. Under `--use-saved-pipes`
it joined, and the job failed.

**Cause.** The node compared its pipe with its note before it had met the nodes that knew of the end. And the note did not
say which job had saved those reads, so it closed the new job's stream with the old list.

**Fix.** A node of `--peers` with other reads keeps them in its spool and joins, with that stream unconfirmed. The leader
then resumes no job that has closed the stream, and the node fails if it finds such a job running. A new job gets the
spooled reads. The note names its source, whose id includes the job's, and closes no other.

**Test.** `a_node_that_missed_the_end_of_its_job_brings_the_next_job_another_pipe` and
`the_note_of_a_pipe_closes_the_stream_of_no_other_job`. Without the fix, the next job failed in both.

**Cost.** The note has a new field. The spool must fit in the state folder. A node with a wrong pipe now joins before it
fails, which can cost the others an epoch, and it ends a resumption on all hosts.

**Independent check.** The next job got the contigs of its own reads, whether its pipe was the same or another, with and without
`--use-saved-pipes`. A node with a wrong pipe failed in a running job without harming it. A resumption with a wrong pipe was refused, and
the right one then succeeded.
