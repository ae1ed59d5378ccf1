# An `scontrol` that failed made a task ignore `srun --mem` without a word

**Found by.** A tester of the fix for [a slow controller](slow-controller-hides-the-memory-of-a-step.md).

**How it showed.** If `scontrol` failed, as it does after its own time-out, a task took a share of all the memory that it knew of, and did not warn.

**Cause.** A failure was taken for an answer that names no memory.

**Fix.** The task warns as it does of a slow controller. It still goes on without the figure, since nothing else knows that unless it is on a cgroup, and a container may have no `scontrol` that works.

**Test.** `a_task_warns_if_the_controller_fails_to_tell_the_memory_of_its_step`. Without the fix there is no warning.

**Cost.** Each task in such a container warns once.

**Independent check.** By reading, a failure now draws the warning, and an answer that names no memory still draws none. It was not run.
