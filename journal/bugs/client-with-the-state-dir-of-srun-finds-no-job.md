# A client with the `--state-dir` of a job of `srun` found no job

**Found by.** An independent tester under a real Slurm, a model.

**How it showed.** `thresh submit -o OUT --state-dir DIR` waited in silence beside the running job, and then said that none was found.

**Cause.** Tasks list their addresses only in `OUT/state`, where a client with a `--state-dir` did not look.

**Fix.** It looks there if its own folder has no list, and tasks have met in OUT.

**Test.** `a_client_may_be_given_the_state_folder_of_a_task`.

**Cost.** None.
