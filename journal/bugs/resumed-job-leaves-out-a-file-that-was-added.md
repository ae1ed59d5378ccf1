# A resumed job leaves out a file that was added

**Found by.** An independent tester of the operator's tools, a model. A review of the design by another model found it too.

**How it showed.** A job with a pipe was interrupted, and run again with the mates that had been forgotten. It exited with 0 on 2,666 of 10,666 reads, and `check` passed. A new job under `--force --unitigs` also inherited pairs that no longer held.

**Cause.** `as_begun` put the saved lanes in place of the command's. It checked that each saved file was named, but not that each named file was saved. A new job kept those lanes.

**Fix.** Saved lanes serve only if they cover exactly the named files, which is asserted of every declaration. A new job declares from its command alone. `check` holds each named path against the receipt's inputs.

**Test.** `a_file_that_is_added_beside_a_pipe_counts`, `a_new_job_does_not_inherit_the_pairs_of_the_last`, `check_fails_if_a_file_that_is_named_was_not_read`, and the seeded `two_commands.rs`.

**Cost.** None.
