# The client of a local job ignored the OUT that it was given beside `--state-dir`

**Found by.** A tester of [an earlier fix](client-with-a-state-dir-fills-the-last-job-of-its-name.md).

**How it showed.** `submit --state-dir S -o NEXT` fed the last local job of that folder, which published the next sample's contigs and exited with 0.

**Cause.** That fix allowed both options, but only a node of `--peers` listed a rank whose OUT could be compared.

**Fix.** Every kind of job lists one.

**Test.** `a_local_job_takes_no_client_that_is_given_another_out_beside_its_state_folder`. Without the fix the client succeeds.

**Independent check.** The first case no longer shows, and the wrong client was also kept out after a node had been killed. Rightful clients
were served after OUT had been moved or changed between two runs. But under srun the listed rank varies from run to run, which kept a
running client from following its job.
