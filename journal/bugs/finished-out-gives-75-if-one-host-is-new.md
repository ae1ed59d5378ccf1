# A finished OUT gave 75 if one host was new

**Found by.** An independent tester under a real Slurm, a model.

**How it showed.** After `--keep-state`, a command without `--force` took three pause limits and ended with 75, where 1 was due at once.

**Cause.** The old hosts refused before the tasks met. The new one left the question to them, and waited for them.

**Fix.** The record in OUT says that the job has finished and is kept, so a new host refuses by that too.

**Test.** `a_new_host_too_refuses_a_finished_out_at_once`.

**Cost.** None.

**Other failures before the meeting.** Such a task told nobody, so if half of them failed, the rest waited for the pause limit and exited with 75. It now registers without an address, and with its reason.
The others start at once without it, or fail at once with that reason and its exit code. It stays for up to 30 s for tasks that have yet to come. `tasks_that_cannot_start_tell_the_others_why` shows both.
