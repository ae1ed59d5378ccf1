# Restarting most nodes after a stream was closed failed the whole job

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A host with most of the nodes was restarted, and all nodes exited with 1, even those that had never stopped:
`coordination/host-restart-after-closing-fails-the-job` and `histories/restart-after-closing-fails-the-job`.

**Cause.** Without a name, the new commands might have meant the next sample. The fault tests hid this, since they added `--use-saved-pipes`.

**Fix.** Every job of `--peers` has a name, and the same name means the same reads. A name no longer vouches for a closed stream that no command names, nor for one that is to go into another OUT,
since the name may have been used again for the next sample.

**Test.** `any_number_of_nodes_may_restart_after_a_closing_without_any_option`, and every fault test that restarts nodes, since no harness adds that option now.
`a_closed_stream_that_no_command_names_is_resumed_only_when_that_is_asked_for` and `a_closed_stream_is_resumed_into_another_out_only_when_that_is_asked_for` guard the second sentence of the fix, and fail without it.
The bug needed a job without a name, so the first test was run against a build in which a name vouches for no stream. It then fails, since the restarted node is refused for the closed stream.
`a_closed_stream_is_not_resumed_under_another_job_name` fails against a build in which the name is no part of a job's identity: the command of the other name exits with 0.

**Cost.** None beyond the name.

**Changed tests.** Three tests in `other_samples.rs` were of jobs of `--peers` without a name, which no longer exist.
`a_closed_stream_is_resumed_only_when_that_is_asked_for` became `a_closed_stream_is_not_resumed_under_another_job_name`,
`a_closed_stream_is_not_resumed_because_the_only_node_that_names_it_is_late` became the one of a stream that no command names, and the test of restarting up to half of the nodes became the first.
`the_closed_stream_of_an_interrupted_job_is_not_taken_for_the_next_sample` still tests a local job without a name.

**Independent check.** With real processes, [a reused name still put a closed stream into another OUT](reused-name-puts-a-closed-stream-into-another-out.md) in two ways, which are fixed. The three old tests could no longer be set up.
Their replacements had lost two checks, which are restored: that `--force` does not get past the refusal, and that the reads can still be assembled after a command of another name.
