# The next sample's node was refused by a job of its name that had already succeeded

**Found by.** A developer, in the simulator.

**How it showed.** In seed 243 of `successive_jobs_leftovers_and_strangers_keep_every_promise`. A node was lost near the end of its job. Its host's next command had the same name and another OUT, and
met the last leader while that was telling the others of the success. It exited with 1.

**Cause.** After a success, a new process was made to wait for the next group only if its node was in the last team.

**Fix.** It also waits if it has another OUT or other inputs. And a leader that has heard of the success from another group, as in seed 1052, takes no more heartbeats.

**Test.** `the_next_command_of_a_node_that_was_lost_waits_while_the_last_job_tells_of_its_success`. Without the fix, it is refused.
In `a_leader_that_has_heard_of_another_groups_success_takes_no_new_node`, it joins the last job without the second rule.

**Cost.** A late node of the last job that names other reads, and comes in that moment, fails only at `--pause-limit`.

**Independent check.** Three hosts went through nine samples under one name without a pause between commands, and none was refused. The case
of a node that is lost near the end was checked only by reading, which found no fault.
