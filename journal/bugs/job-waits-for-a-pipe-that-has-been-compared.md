# A job waited for a pipe that had been compared

**Found by.** An independent tester of coordination, a model.

**How it showed.** Two of three nodes restarted, one with a pipe and an empty folder. It compared the pipe and told nobody, and the job exited with
75.

**Cause.** It had taken from the old leader that nobody was waiting for that, and the new leader began to wait only later.

**Fix.** A peer always reports the comparison. If the job ends meanwhile, it gives that up once no node answers.

**Test.** `a_pipe_counts_as_compared_though_the_job_has_begun_to_wait_for_it_only_meanwhile` fails without the fix.

**Cost.** One request.

## After the client has finished

An independent tester of recorded histories, a model, met the same wait in history 810385. A node came back blank, and saved all of its pipe before it had been in any team. A later leader then waited for that pipe until the pause limit.

**Cause.** By reading, a process told every leader what it had known of its pipes when it started, and its client had long finished.

**Fix.** The client leaves the checksum of each pipe with the node in its process, which gives it to any leader that waits for it.

**Test.** `a_pipe_counts_as_compared_though_that_was_under_an_earlier_leader`.
