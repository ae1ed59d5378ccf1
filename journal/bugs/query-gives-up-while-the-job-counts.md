# `query` gave up at `--timeout` though the job was counting

**How it showed.** The guide says that it waits until counting is over. In a job that counts for over two minutes it
failed.

**Cause.** The answer that counting is not over counted like no answer.

**Fix.** A node whose program has made progress in the last two seconds says so, and that restarts the client's time
limit.

**Test.** `a_query_waits_for_as_long_as_the_job_advances`. Without the fix the query fails after 3 s.

**Cost.** `--timeout` no longer bounds the whole wait for a job that advances.
