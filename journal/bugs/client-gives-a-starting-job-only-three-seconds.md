# A client that was started with its job gave up after three seconds

**Found by.** A tester of the clients.

**How it showed.** One task of `srun` was 5 s late, and `submit --timeout 120` said that no job was found.

**Cause.** The list of peers is written after the tasks have met, and a client waited only three seconds for it.

**Fix.** It waits for its `--timeout` while the state folder has a job's lock and no list. A mistyped OUT still fails soon.

**Test.** `a_client_waits_for_a_job_that_is_waiting_for_a_late_task`. Without the fix the client exits with 1.

**Independent check.** The script that showed the bug holds. No further case was tried.
