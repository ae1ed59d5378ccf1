# A task that ended late deleted the rendezvous of the next command

**Found by.** Independent testers under a real Slurm, models. One script is named like this file, and the other `second-command-of-a-step-loses-its-rendezvous`.

**How it showed.** A frozen task woke while the tasks of the next job were meeting, and those exited with 1. With no fault, two commands in turn in one step failed in about one round of five, with "make room".

**Cause.** At its end a task removed every rendezvous in `OUT/state`. Two commands of one step also share one folder.

**Fix.** A task removes only the folders that were there when it began, and its own only while that holds the list which it has read. A task whose registration vanishes all the same makes it again. One that finds the list of its last command waits for the others to leave, and the last to leave a refusal removes that. See [the decision](../end-of-a-step.md).

**Test.** `a_task_that_wakes_leaves_the_rendezvous_of_the_next_job`, `a_task_registers_again_if_the_last_command_clears_the_rendezvous_away` and `the_refusal_of_one_command_is_not_that_of_the_next_in_its_step`.

**Cost.** A task that is started twice in a step is turned away after up to 20 s, and no longer at once.
