# Under `--peers`, `thresh check` knew only the reads of the node that had published

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** If that node named no reads, nothing was compared, and an earlier sample's contigs passed
(`files/check-under-peers-passes-an-earlier-sample`). The check passed after another node's file had changed, and failed
with any other node's command. It printed raw JSON when the reads differed.

**Cause.** The receipt held only the publisher's command line and files.

**Fix.** The receipt lists every source of the job, with its checksum, and a digest of what each node named. The check
compares every file that its host sees, takes any node's command, and says in words what differs. For files that it
cannot see, the job's name vouches, which every job of `--peers` has.
It stops doing so once [a later command of that name has failed](check-passes-an-earlier-sample-in-one-slurm-job.md).

**Test.** `check_compares_the_reads_of_other_nodes_and_takes_their_commands` and
`check_says_in_words_how_a_command_differs`. Without the fix, the other node's command failed, the changed file passed,
and the message was JSON.

**Cost.** The receipt has another form of `request`. The check fails if its host has an unrelated file at a path that
only another host named.

**Independent check.** The reviewers' case holds, by the mark of the failed command. The fix was read, and nothing more
was found.
