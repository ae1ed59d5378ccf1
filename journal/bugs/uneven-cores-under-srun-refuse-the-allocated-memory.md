# With unequal cores on its hosts, a job was refused memory that it had

**Found by.** A tester of [the fix for `srun --mem`](srun-by-itself-ignores-mem.md), which had caused it.

**How it showed.** Under `salloc -N2 -n9 --mem=2G`, the host with one core refused `--memory 1G`.

**Cause.** Slurm gives only a step's total, and each host took the lesser of its shares by hosts and by cores.

**Fix.** It takes the greater, and at most what the job has on that host. If the environment lacks that, the controller is asked for it.

**Test.** The last case of `the_memory_that_only_srun_was_given_is_kept`, and `a_host_with_few_of_the_cores_has_all_that_was_asked_for_each_host`.

**Cost.** Where a step asks for less than its job has, and its hosts have unequal cores, a host may still take more than its part of the step's, though not of the job's.

**Independent check.** Under a real Slurm the original case ran, and uneven hosts got their true shares of `srun --mem` and `--mem-per-cpu`.
The stated cost showed: in a step of 600M a host within a job of 2G, the host with eight of nine cores took 959 MiB.

**Later.** That cost was [mended](host-with-most-cores-exceeds-the-memory-of-its-step.md).
