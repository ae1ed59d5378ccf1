# `srun --mem` was ignored

**Found by.** A tester of the clients.

**How it showed.** Under `srun --mem=120M`, outside any batch script, each task took nine tenths of its host's memory for its own, and used 205M. A step's own `--mem` inside an allocation was not seen either.

**Cause.** Slurm puts into the environment only what `sbatch` or `salloc` was given.

**Fix.** A task also asks `scontrol` for the memory of its step, and takes the lesser figure.

**Test.** `the_memory_that_only_srun_was_given_is_kept`, in `jobs_under_slurm`.

**Cost.** Each task asks the controller once or twice, and waits up to 5 s for it. Without an answer it goes by its environment and its cgroup, as before.

**Independent check.** Sixteen ways to launch were tried on each of three set-ups of a real Slurm, and the figure was right wherever hosts
had equal cores and Slurm managed memory. With unequal cores a job is now refused a `--memory` that it has, which was reported.
