# One writer of two named pipes could hang the job

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In `inputs/one-writer-of-two-pipes-hangs`, a program that wrote all of R1 and then all of R2 blocked
the job for ever from 96 MiB on. `reference --unitigs` hung even if the program wrote them in turn.

**Cause.** Each pipe has a bounded queue, and nothing limited the wait for the other while one was full. The reference
read one lane after another.

**Fix.** That wait fails after the pause limit, with the pipe's name and the remedy. It is counted in short steps, so a
suspension does not count. The reference reads each lane of pipes on a thread of its own.

**Test.** `a_writer_that_fills_one_pipe_before_the_other_ends_the_job_with_the_remedy` and
`the_reference_reads_pipes_side_by_side`. Without the fix, the command hangs in both.

**Cost.** Two programs that write the two pipes may no longer be further apart than `--pause-limit`, or `--timeout` for
`submit`, or 120 s for the reference. A late writer cannot be told from a blocked one.

**Independent check.** It held for `assemble`. A writer of 150 MB of the second mates before the first, and one that did not even open the second pipe until it had written the first, each ended the job at
the pause limit, with the right pipe named. Small mates in the reverse order were assembled. `submit` and the reference were not tried.
