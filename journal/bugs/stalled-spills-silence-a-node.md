# A spill that stalled made its node fall silent

**How it showed.** One evaluation on a crowded machine lost four epochs in a row to silent links. A test that holds up
the spills of all nodes for 6 s now shows the same.

**Cause.** What comes over a link is spilled by the thread that reads the link. The same threads sent pings and
heartbeats.

**Fix.** Links are read on threads of their own. Writing to OUT no longer needs its own way round the same trouble.

**Test.** `spills_that_stall_on_all_nodes_cost_no_epoch`. Without the fix `run.json` lists faults.

**Cost.** One more thread for each of `--threads`.

**Changed tests.** `a_task_that_steps_aside_lets_others_use_the_only_worker` went with `Scheduler::step_aside`, which it
tested.
