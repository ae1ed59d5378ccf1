# One flipped bit in a record strands a job

**Found by.** An independent tester of the guards, a model.

**How it showed.** `"nodes":4` became 0 in one of four copies. The command was refused, or divided by zero.

**Cause.** The record had no checksum, and the first copy won.

**Fix.** It ends with one, which earlier releases ignore. A copy that fails it counts as lost.

**Test.** `a_job_resumes_though_a_digit_has_changed_in_one_record`.

**Cost.** None.
