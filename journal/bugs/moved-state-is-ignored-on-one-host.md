# A stopped job started afresh on one host, and left its state in OUT

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** A job of three tasks stopped, and was submitted again with one host, or with its OUT moved. It read everything anew, succeeded, and left the whole state without a word.

**Cause.** A command concerns only the jobs of its own launcher and of its path of OUT.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). A step of one task goes on with the stopped job of several, as its only node. A command that cannot resume an unfinished job of the same name and reads in its OUT says so, and gives that up once it has succeeded.

**Test.** `one_task_goes_on_with_the_job_of_several` and `a_job_that_cannot_go_on_with_a_stopped_one_says_so_and_clears_that_away`.

**Cost.** See that entry.
