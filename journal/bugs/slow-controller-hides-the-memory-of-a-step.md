# A slow controller made a task ignore `srun --mem`

**Found by.** A developer, while following a tester's lead.

**How it showed.** With an `scontrol` that answered after 6 s, the tasks of a step of 500M each took a share of the whole machine's memory, without a word.

**Cause.** [A task asks the controller](srun-by-itself-ignores-mem.md) once or twice. Both calls together had 5 s, and if the second was late, the answer to the first was dropped too.

**Fix.** The two are asked at once, and each answer counts by itself. Without `--memory`, a task waits for half of `--pause-limit`. If that passes, it says that it goes on without the figure.
Nothing else knows what `srun` was given, unless Slurm has put it on a cgroup, which is always read.

**Test.** `the_memory_of_a_step_is_kept_though_the_controller_is_slow_to_tell_it`. Without the longer wait, neither task had the step's memory.

**Cost.** A controller that hangs delays a task by a minute, instead of 5 s. An `scontrol` that fails is still done without, since a container may have none that works.

**Independent check.** Under a real Slurm whose `scontrol` took 8 s on one host or on all, each task kept to the step's `--mem`, as did a
job of one task. When it hung on one host, that task warned after half of the pause limit and took a share of the whole machine, and the job
succeeded. A stand-in for `scontrol` that failed after 10 s, as one that times out by itself would, still made each task take that share
without a warning.
