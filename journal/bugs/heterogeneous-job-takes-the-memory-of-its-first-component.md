# Every task of a heterogeneous job took the memory of its first component

**Found by.** An independent tester under a real Slurm, a model, as a lead without a script.

**How it showed.** A task took 540M in a component of 300M.

**Cause.** Each component is a job to Slurm, but all tasks have the id of the first in `SLURM_JOB_ID`.

**Fix.** A task finds the component that has its host, and asks about that.

**Test.** `each_task_of_a_heterogeneous_job_has_the_memory_of_its_own_component`.

**Cost.** In such a job, one more question to the controller from each task.
