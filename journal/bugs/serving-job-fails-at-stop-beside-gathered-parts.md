# A job whose result was whole failed, because it could not make further copies of it

**Found by.** A tester of the fixes.

**How it showed.** The user joined the parts of a serving job into `contigs.fa` in OUT, and one node was restarted. At `stop` the job published again for the
sake of a second copy, found that file in its way, and exited with 75. So it did if a host came back without room for its copy. Both were new with
[an earlier fix](success-leaves-a-streams-results-on-one-host-after-a-restart.md).

**Cause.** Publishing for the sake of copies was treated like any other, whose failure ends the job.

**Fix.** Such a failure ends only the epoch, and no node is blamed. The next team looks at the result again, and does not repeat the attempt. The job
succeeds with a warning, and each host that lacks the whole results keeps the reads of a stream. Under `--parts` that is every host. The success now names the
host that sees the results, which need not be that of rank 0.

**Test.** `a_file_of_the_users_that_is_in_the_way_of_further_copies_fails_no_job` and
`a_host_that_returns_without_room_for_its_copy_keeps_the_reads_and_fails_no_job`. Without the fix the nodes exit with 75 in both.

**Cost.** The attempt that fails takes the time of an assembly, and an epoch. A node's report has one more state in the protocol. If the attempt fails only after
the first folder has been changed, the job no longer knows its files, and must publish again as if they were lost.

**Independent check.** The original case passes. Serving jobs of a stream on three hosts succeeded with the warning, and kept the joined
file and their batches, when the file was on the first or the last host and another was restarted. A node that is restarted beside such a
file still refuses to start.
