# A move for which OUT had no room filled it, and blocked the job

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** OUT had room for the results, and not for the state. The cut copies stayed, and every later command exited with 75, even with another `--state-dir`. The whole state was still on the hosts.

**Cause.** Nothing looked at the room. A mark that was written first sent all later steps to the copies.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). The job warns at its start if its saved reads would not fit, and looks again before it copies. What a quota cuts short is removed. The task then exits with 1, and says where the state is. No job is made to work in OUT.

**Test.** `a_job_whose_out_has_no_room_for_its_state_says_so_at_once_and_fills_nothing`. A quota, which `statvfs` does not show, is untested.

**Cost.** See that entry.
