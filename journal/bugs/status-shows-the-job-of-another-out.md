# `status` shows the job of another OUT

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** Given one job's OUT and a shared state folder, it printed the next job's phase.

**Cause.** It dropped the OUT on purpose.

**Fix.** It holds the job against an OUT that is given beside a state folder, as other clients do.

**Test.** `status_does_not_show_the_job_of_another_out`.

**Cost.** None.
