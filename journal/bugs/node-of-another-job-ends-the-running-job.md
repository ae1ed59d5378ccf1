# A node of another job came to lead, and refused all the others

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** The leader crashed, and its host started the next job at once. The nodes of the running job exited with 1:
`coordination/node-of-another-job-ends-the-running-job` and `histories/stray-node-ends-a-running-job`.

**Cause.** Names and options were compared only by the leader, against its own. Any process with the secret could found a group or be elected.

**Fix.** They are compared in the [greeting](../../crates/cluster/src/greeting.rs) of every connection, and the leader's check is gone. To a job, a stranger's address is one at which nothing listens.
A node that has never had a leader gives up once a running job of strangers has had half of the voters' addresses for five seconds, and says which option differs.

**Test.** `a_stranger_at_the_address_of_any_node_is_refused_and_ends_nothing` and `a_stranger_that_is_there_from_the_start_turns_nobody_away` in the simulator, and
`a_node_of_another_job_at_the_address_of_the_leader_is_refused_and_the_job_goes_on`. `successive_jobs_leftovers_and_strangers_keep_every_promise` draws strangers as random faults, and
18 of its 100 seeds fail if the greeting does not compare names.

**Cost.** A host with a wrong option is refused after five seconds, where it used to be at once. In a job of two nodes, both are.

**Changed tests.** In the copy of the first script, `status` is given the job's name.

**Independent check.** By reading only, I found no way for a stranger to vote or lead. The copy of the script differs only in the name that `status` is given.
