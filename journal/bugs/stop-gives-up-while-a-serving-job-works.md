# `stop` gave up on a job with `--serve` that was advancing, and the job then stayed up

**Found by.** A tester of the clients.

**How it showed.** The guide has `query` and then `stop`. If the assembly took longer than `--timeout` after counting, `stop` failed.

**Cause.** It is [the bug of `query`](query-gives-up-while-the-job-counts.md) again. The answer that the contigs are not published yet counted like no answer.

**Fix.** The leader says whether any member has made progress in the last two seconds, and that restarts the client's time limit.

**Test.** `a_stop_waits_for_as_long_as_the_job_advances`. Without the fix the client fails after 3 s.

**Independent check.** This was checked only by reading, which found no fault. The client's limit starts again only while a whole team is at
work and has lately advanced.
