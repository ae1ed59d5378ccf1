# A task of srun that was run again in its step exited with 0 at once

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `files/srun-task-that-is-run-again-exits-0-without-contigs`: all tasks exited with 0, and OUT held
the earlier sample.

**Cause.** A task that found a list of peers without its address took itself for a latecomer, and latecomers reported
success.

**Fix.** Such a task exits with 75, and says to run `srun` again if `thresh check` fails.

**Test.** `a_task_that_is_run_again_in_its_step_does_not_succeed_without_contigs`. Without the fix the codes are 0.

**Cost.** `srun` reports 75 if a task was late, though the others may have finished. `thresh check` judges the job, as
before.

**Independent check.** The reviewers' script holds, with 75 from all tasks. No task in [the sweep](one-failed-listing-discards-acknowledged-batches.md)
exited with 0 without the right contigs.
