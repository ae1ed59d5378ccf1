# A frozen task keeps a job with a stream from resuming

**Found by.** A developer, a model, when a tester's script could no longer set its case up.

**How it showed.** One host froze, and Slurm gave it up. The next step of the job never formed a team.

**Cause.** It came with the move of such jobs to `OUT/state`. The frozen task still held the lock of its node's folder, which its successor on another host now needed.

**Fix.** A task that finds its folder locked begins an empty one in `OUT/state/spare-N`, like a new host.

**Test.** `a_job_resumes_though_a_frozen_task_of_the_last_step_still_has_its_folder`.

**Cost.** Two seconds at such a start. The frozen task's folder stays after the success.
