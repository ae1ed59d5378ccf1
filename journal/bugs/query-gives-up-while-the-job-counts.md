# `query` gave up at `--timeout` though the job was counting

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** The guide says that it waits until counting is over. In a job that counts for over two minutes it
failed.

**Cause.** The answer that counting is not over counted like no answer.

**Fix.** A node whose program has made progress in the last two seconds says so, and that restarts the client's time
limit.

**Test.** `a_query_waits_for_as_long_as_the_job_advances`. Without the fix the query fails after 3 s.

**Cost.** `--timeout` no longer bounds the whole wait for a job that advances.

**Independent check.** The time-out still bounds the wait for a job that does not advance. With a stream open and idle, `query` failed after 3, 12 and 25 s as asked, so the
checking of saved batches in the background does not count as progress. With two or all of three nodes frozen and `--timeout 5`, the clients ended within 10 s, which includes asking why.
`stop` [had the same bug](stop-gives-up-while-a-serving-job-works.md), which is fixed.
