# A running client did not follow a job that Slurm had requeued

**Found by.** A tester of [an earlier fix](client-of-a-local-job-ignores-its-out.md).

**How it showed.** On a real Slurm, five of six clients timed out at the old addresses.

**Cause.** Since that fix each task lists its own rank, and a client followed only a list that differed in nothing but the addresses.

**Fix.** The rank may differ too.

**Test.** `a_job_is_followed_whichever_task_has_listed_it_but_not_to_another_out`.

**Independent check.** On a real Slurm, running submits followed the job in all 11 runs that were requeued with their state, on the same or
shifted hosts and up to three times, and the contigs were the reference's; two spare clients that repeated one stream failed once the first
had finished the job. With the state wiped, they failed loudly. A running query followed a job whose last run lacked one task, but not one
that lacked two, since both are then dialled at one address.
