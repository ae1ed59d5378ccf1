# A node that is cut off until after its job has succeeded asks for one retry that cannot work (open)

**Found by.** The audit of what clients sent and got back.

**How it showed.** In 3 of 1,000 schedules of the audit, such as seed 20102, the packets of a node of `--peers` were
dropped until its pause limit. It exited with 75 while the others succeeded, and so did every retry. The contigs were right.

**Cause.** A node [took it that it had missed the end](missed-end-asks-for-a-retry-that-cannot-work.md) only if most
voters refused its connections, and only if that very process had been in the job.

**Fix.** A process that gives up without a leader
notes that in its manifest. If the next one finds most voters gone for the whole pause limit too, it exits with 1, so a loop of retries ends. Both messages
say where to look, that no retry can succeed if the job has, and which folder to delete.

**What no fix can do.** Take two histories in which the node receives nothing from some moment on, and has a disk and an OUT of its own. In one the others
finish and exit. In the other they are killed just before that. The node sees the same in both, during its run and during any retry: silence, and later addresses at which nothing
listens. So its first exit cannot be 75 only in the second history, where that is right, and its retry cannot exit with 0 only in the first, since the second has no contigs.
Word that the others leave is on disks that it cannot read. They could only stay up for it, and a cut can outlast any wait. So the first 75 stays.
A retry that finds the result in a shared OUT exits with 1 too, since it looks just like a command for the next sample under the same name.

The opposite mistake stays too. A node that comes back in touch and finds most voters gone exits with 1 the first time, even if they have crashed, as in seed 9020060 of the simulator.

**Changed tests.** For a while the simulator's judge took either exit code there. That excused a real breach, and was undone.
`a_node_that_misses_the_crash_of_most_voters_is_expected_to_ask_for_no_retry` has that seed.

**Test.** `a_node_that_finds_nobody_twice_asks_for_no_further_retry`, which fails without the fix on the first message's advice, and on the second exit code if only the note is taken out.
[The script](../../tests/known/histories/cut-off-node-asks-for-a-retry-that-cannot-work.sh) shows what is left, and is expected to fail.

**Cost.** If the other hosts are only late, by twice the pause limit, a node exits with 1 although running all commands again would resume the job. Its message says so. The manifest has a new field.

**Independent check.** The old judge was right by the table of exit codes, and the new one is weaker and excuses a real breach: on real
processes a node that had missed the crash of the others exited with 1, and the same commands then resumed the job. The guide has long
described that exit, and no node can be right in both histories. But its seed should be a test that is expected to fail, whereas the new
test passes with either code.

**A later check.** By reading only: the judge's demand for 75 is back just as it was, and the seed's test accepts only a failure that says
that the node was out of touch.

Seed 9020060 has since begun to pass, by a change of timing. Seed 13013252 shows the same, and is expected to fail beside it.
