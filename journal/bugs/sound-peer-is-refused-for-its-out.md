# A sound peer was refused for its OUT

**Found by.** An independent tester of mounts and links, a model. It came of [the rule for an OUT that stands out](host-without-reads-publishes-the-last-sample-under-one-name.md).

**How it showed.** One peer reached the others' OUT through a link. Another resumed a job of `4d8eec97` with the OUT that it had had. Each exited with 1, as if it meant another sample.

**Cause.** The rule compared paths as typed, and knew a node's earlier OUT only once the job had been adopted.

**Fix.** A node is let in if its real path is another host's, or if its own manifest has its OUT. One whose inputs do not fit is told that instead, as an existing test demanded.

**Test.** `a_host_may_collect_the_results_in_a_folder_of_its_own` and `a_host_resumes_its_job_with_the_out_that_it_has_had_in_it`.

**Cost.** None.
