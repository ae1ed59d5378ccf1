# A task that knew less than the others decided for them

**Found by.** An independent tester under a real Slurm, a model, also with the script `new-host-refuses-a-closed-stream-on-fewer-hosts`. The cases of the task that draws up the list were found by reading, one of them by a tester of sites.

**How it showed.** A resumed job exited with 1 on all hosts if one lacked the mount of the reads, or if a job with a closed stream shrank and one host was new.

**Cause.** Any task's refusal was final for all, though a new host sees only the job's first record. And the task that happened to draw up the list went by its own view of the files and of the record. If it missed the files, it refused the job. If it missed the record, it began a new job beside acknowledged reads.

**Fix.** A refusal counts unless a task that knows more would resume the job: one that sees the files, or has a later manifest. Each task reports what it sees of the files, which are gone only if all miss some. A task that sees no job leaves the list to those that claim a folder of one.

**Test.** `a_closed_stream_is_resumed_on_fewer_hosts`, `the_kept_reads_of_a_job_that_has_shrunk_take_a_new_host`, `a_host_without_the_reads_does_not_decide_for_those_that_see_them` and `a_new_host_that_misses_the_record_does_not_begin_a_job_for_those_that_see_it`.

**Cost.** None.
