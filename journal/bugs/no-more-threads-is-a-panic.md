# A node that could start no more threads panicked

**Found by.** [The audit](../audit-after-the-second-fixes.md).

**How it showed.** The machine ran out of process ids, and nodes exited with 101. So they do under `ulimit -u`. No result is wrong.

**Cause.** The standard library, rayon and tokio all panic if they cannot start a thread.

**Fix.** The hook for panics knows the words of those three. It names the limit and exits with 75, as a launcher does that cannot start a node.

**Test.** `a_job_that_may_start_no_more_threads_names_that_limit_and_may_be_retried`. Without the fix the job exits with 101.

**Independent check.** Six other commands under three limits, and `assemble` under eleven limits from 1 to 40, never panicked or hung. Each
that ran out of threads exited with 75, though `status` did not name the limit.
