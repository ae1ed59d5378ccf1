# A job waited for a pipe that had been compared

**Found by.** An independent tester of coordination, a model.

**How it showed.** Two of three nodes restarted, one with a pipe and an empty folder. It compared the pipe and told nobody, and the job exited with
75.

**Cause.** It had taken from the old leader that nobody was waiting for that, and the new leader began to wait only later.

**Fix.** A peer always reports the comparison. If the job ends meanwhile, it gives that up once no node answers.

**Test.** `a_pipe_counts_as_compared_though_the_job_has_begun_to_wait_for_it_only_meanwhile` fails without the fix.

**Cost.** One request.
