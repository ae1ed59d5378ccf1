# A late host let the others resume the last sample, and exit with 0

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `histories/next-sample-gets-an-interrupted-jobs-contigs` and `files/late-peer-gives-exit-0-with-its-old-reads`. The host
that named the new reads came over 5 s late. The others resumed the saved job, and published its contigs in the new OUT. Giving each sample a
name does not help a user who reuses it, or who has corrected one host's reads.

**Cause.** A resumed job of `--peers` waited for unheard commands only under `--force`.

**Fix.** Unless most of its last team is still running, it waits for them. It fails at `--pause-limit` with the way out: start the node, if need be elsewhere and with no reads, or
give `--gone`. The special case for `--force` is gone.

**Test.** `a_resume_waits_for_a_late_node_and_publishes_nothing_if_that_names_other_reads`. Without the fix it fails with "it goes on",
and so does `a_resume_waits_for_a_late_node_though_one_process_of_the_old_run_has_survived`.

**Changed tests.** These resumed a job of `--peers` without one node. They now give `--gone` for it, and check all that they did:
`with_a_node_that_never_comes_back`, `no_reads_are_recruited_again_once_the_last_pass_is_saved`,
`a_requeued_job_does_not_repeat_the_rounds_that_it_had_finished`,
`a_job_that_is_requeued_while_publishing_only_publishes`, `a_late_node_with_other_reads_is_refused_with_advice_that_works`,
`a_node_with_other_reads_that_misses_the_whole_job_gets_advice_that_works` and `a_forced_resume_fails_if_a_node_never_comes_and_keeps_the_reads`.
The last now expects the error to name `--gone 3` in place of `--force`.

**Cost.** A job of `--peers` is no longer resumed without a node unless the user says so. That includes a job of three that
has lost one node for good, and restarts another. There is a new option, `--gone`.

**Independent check.** By reading, I found no way for a late host to be passed over without `--gone`. The seven changed tests resumed without a node, which was the bug. They give a word that the guide asks for, and keep every check.
