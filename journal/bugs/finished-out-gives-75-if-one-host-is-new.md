# A finished OUT gave 75 if one host was new (open in part)

**Found by.** An independent tester under a real Slurm, a model.

**How it showed.** After `--keep-state`, a command without `--force` took three pause limits and ended with 75, where 1 was due at once.

**Cause.** The old hosts refused before the tasks met. The new one left the question to them, and waited for them.

**Fix.** The record in OUT says that the job has finished and is kept, so a new host refuses by that too.

**Test.** `a_new_host_too_refuses_a_finished_out_at_once`.

**Cost.** None.

**What is left.** A task that fails before the meeting still tells nobody. If half of them do, as for want of room, the rest wait for the pause limit and exit with 75.
