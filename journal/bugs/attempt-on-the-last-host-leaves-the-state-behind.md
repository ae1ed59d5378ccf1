# An attempt on the last host left the state of the job behind

**Found by.** An independent tester under a real Slurm, a model, as a lead without a script.

**How it showed.** With one host left, the example script's next attempt succeeded, and `OUT/state` stayed.

**Cause.** A step of one task runs a local job, which neither resumes nor deletes a job of `srun`.

**Fix.** The script starts two tasks on that host.

**Test.** `the_example_resumes_on_its_last_host_and_leaves_no_state`.

**Cost.** The two have twice as many threads as the host has cores.
