# A kill amid the clearing left saved reads for good

**Found by.** An independent tester under a real Slurm, a model.

**How it showed.** All tasks were killed once the first had begun to clear the state away. The same command then exited with 1, and the hosts kept their files.

**Cause.** The quickest task removes the job's record from OUT, and without that the folders were of no job.

**Fix.** A task whose manifest shows that its job has published this command's result, or whose record says that this command was deleting it, finishes the clearing, and succeeds.

**Test.** `a_step_that_was_killed_once_its_record_in_out_had_gone_clears_the_rest_away` and `so_does_a_task_that_was_killed_once_its_manifests_had_gone`.

**Cost.** None.

**Limits.** A task that had nothing left to clear exits with 1, as any command does that finds a finished OUT. The example script then still succeeds, by `thresh check`. After a requeue it starts no task if the record in OUT has gone, so the scratch files stay until the site removes them.
