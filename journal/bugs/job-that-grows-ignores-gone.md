# A job that grew ignored `--gone`

**Found by.** An independent tester of operations, a model.

**How it showed.** A job of three peers with a stream was resumed with a fourth, and `--gone` for one of the three. It waited for that node, failed, and advised `--gone`.

**Cause.** A resized job gathers its inputs by the rule for a new one, which excuses no node if there is a stream.

**Fix.** A node that is said to be gone is taken to name what it began with, as in any other resume.

**Test.** `a_job_with_a_stream_grows_without_a_node_that_is_gone` fails without the fix.

**Cost.** None.
