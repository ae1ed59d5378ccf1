# Under srun, a new host could not join a job once a saved file was gone

**Found by.** A tester of the operator's tools.

**How it showed.** A job had saved a file and closed a stream. The file was deleted, and the job was requeued with one new host. That task exited with 1, and the others waited for it and exited with 75.

**Cause.** Only a node's own folder said which files the job had begun with, so a task without one refused the missing file.

**Fix.** The record in `OUT/state` notes the inputs too. If there is no record, a task that lacks a file first meets the others, in case they have found a kept job.

**Test.** `a_new_host_joins_a_job_whose_saved_files_are_gone`. Without the fix the new host exits with 1.

**Cost.** One more synced file in the record. A mistyped path is reported only once the tasks have met.

**Independent check.** Under a real Slurm the first case resumed, and a new host also joined evaluations whose file was gone. Twelve jobs of
24 tasks, which all write the new note in the record, succeeded and left nothing in `OUT/state`.
