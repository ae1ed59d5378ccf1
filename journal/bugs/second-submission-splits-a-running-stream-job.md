# A second submission splits a running job, or cuts off its clients

**Found by.** An independent tester of jobs under Slurm, a model.

**How it showed.** Two teams each closed one stream. In another case the second job was refused, but had replaced the list of peers by then (`refused-second-submission-cuts-off-the-running-job`).

**Cause.** Tasks hold only shared locks, and nobody asked whether the last step still ran.

**Fix.** The task that draws up the list first calls up to 16 of the last step's nodes. A lock would not reach all hosts, and a frozen task would hold it for ever. Within one Slurm job it takes most of the nodes, since a task lives on where Slurm has given its host up.

**Test.** `a_second_submission_is_refused_and_leaves_the_running_job_alone`.

**Cost.** Five seconds at a resume if one of those hosts is silent.
