# Separate jobs in the tasks of one step each took all of its memory

**Found by.** An independent tester under a real Slurm, a model.

**How it showed.** Four tasks with `--nodes 1` used over 1,000M of a step of 600M, and 16 threads on 4 cores.

**Cause.** A local job counted itself as the only command on its host.

**Fix.** It takes its task's cores and share of the memory, as a task of a common job does. The same case now peaks at 374M.

**Test.** `separate_jobs_in_the_tasks_of_one_host_share_its_memory`.

**Cost.** If only one task of such a step runs thresh, it needs `--memory` and `--threads` to use more than its share.
