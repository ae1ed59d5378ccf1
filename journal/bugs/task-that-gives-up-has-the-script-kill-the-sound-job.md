# The first fix for a hung task made the script kill sound jobs

**Found by.** A developer who read the fix, and an independent tester of it, both models. The tester's other scripts are `example-script-kills-a-serving-job-on-one-host` and `late-task-of-the-last-job-has-the-script-kill-the-next`. No release had the bug.

**How it showed.** One task was cut off and gave up, and a pause limit later the script killed the three sound ones. It also killed a single task that served.

**Cause.** The script took a missing rendezvous for the end of the job. But any task removed that at its own end, and a single task has none.

**Fix.** A task that fails takes back only its registration, and the folder goes once half have. The script also asks `thresh status`, and does not take a result that is being served for an end.

**Test.** `a_task_that_gives_up_alone_leaves_the_rendezvous` and `the_example_lets_a_single_task_serve`.

**Cost.** None.

**What is left.** If half of the tasks give up, and `thresh status -o OUT` cannot reach the rest from the script's host, the script ends those too, and tries again.
