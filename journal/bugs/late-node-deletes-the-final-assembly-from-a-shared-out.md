# A node that wakes late harms what later jobs have made

**Found by.** An independent tester of faults at sites, a model.

**How it showed.** A frozen node woke after later runs. It deleted the final assembly, or the next job's record in `OUT/state` (`woken-task-of-the-last-job-erases-the-record-of-acknowledged-reads`), or that job's mark on the old result (`woken-task-of-the-last-job-makes-check-pass-the-old-contigs`).

**Cause.** It cleared away whatever it found at its end. Kept reads give the same id again, so the final assembly looked like the one that `--force` had given up.

**Fix.** A node touches only what it saw at its start: the very receipt, known by its time of birth, the mark on that result, and the jobs of its survey.

**Test.** `a_writer_that_wakes_harms_no_later_result_with_the_id_that_it_was_to_replace`, `a_task_that_wakes_leaves_the_record_of_the_next_job`, `a_node_that_wakes_does_not_take_back_what_the_next_command_has_given_up`.

**Cost.** Where the filesystem has no times of birth, a `touch` of the old receipt during a forced job makes that fail. It then resumes.
