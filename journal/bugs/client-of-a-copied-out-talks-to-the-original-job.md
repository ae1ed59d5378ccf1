# A client that was given a copy of OUT talked to the job in the original

**Found by.** A tester of the operator's tools.

**How it showed.** OUT was copied while its job ran, and another job was started in the copy. `submit -o` the copy fed the first job, which
published those reads and exited with 0.

**Cause.** A client trusted the list of peers wherever that lay, and the copy had the job's name and secret too.

**Fix.** The list names the folder in which it was written, by its inode and by its path. A client that finds neither waits for a job
to write another. Either is enough, since a folder may be moved, or be mounted elsewhere on the client's host.

**Test.** `a_client_that_is_given_a_copy_of_out_does_not_talk_to_the_job_in_the_original`. Without the fix the client succeeds.

**Cost.** The list has one more line. A client on another host cannot go by a copy of the state folder, and needs `--peers` and `--job-name`.

**Independent check.** Copies were refused, also one made of hard links and one on another filesystem. A symbolic link, a bind mount and a
moved OUT still led to the job. By reading, a snapshot that keeps the numbers of inodes would pass for the original.
