# A job that was cancelled and submitted again at once was refused

**Found by.** An independent tester of operations, a model.

**How it showed.** After `scancel` and `sbatch`, the new job exited with 1, "in use by a running job". Ten seconds later it worked.

**Cause.** Tasks that get SIGTERM answer while they try to hand their reads over.

**Fix.** A step waits up to 15 s for the other to end. It is still refused if that has published meanwhile.

**Test.** `a_submission_waits_for_the_tasks_of_one_that_has_just_been_cancelled`.

**Cost.** A true refusal takes that long.
