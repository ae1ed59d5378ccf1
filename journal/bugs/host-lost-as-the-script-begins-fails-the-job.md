# A host that died before the first `srun` failed the job

**Found by.** An independent tester under a real Slurm, a model.

**How it showed.** The job ended with 1 and had never started thresh. If Slurm had yet to notice the loss, all three attempts went to the dead host.

**Cause.** The script went by the exit code of `srun`, which is 1 if it is asked for more hosts than are left, and by Slurm's count of hosts.

**Fix.** After any failure the script runs `echo` on each host. If some do not answer, it tries again on the rest, whatever the code was.

**Test.** `the_example_does_without_a_host_that_dies_before_its_first_step`, with and without Slurm's notice.

**Cost.** After a failure, one short step for each host, and up to a minute if one is silent.
