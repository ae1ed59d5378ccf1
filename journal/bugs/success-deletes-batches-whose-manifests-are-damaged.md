# A new job's success deleted the batches of one whose manifests were all damaged

**Found by.** An independent check of an earlier fix.

**How it showed.** With no sound manifest, the command began a new job in the same folders. Its success deleted them whole.

**Cause.** Only a sound manifest was kept for the batches of another job.

**Fix.** A node that joins a job without a manifest, and holds batches of sources that the job does not have, first makes an
empty file `displaced-0…0`. Such a folder is set aside, and so is one with batches and no manifest at all. The exception is a
folder whose `inputs.json` is known to list all of its sources, if those are files that are still there.

**Test.** `batches_whose_manifests_are_all_damaged_outlast_the_success_of_a_new_job`. Without the fix the batches are gone.
`damaged_manifests_leave_nothing_behind_if_the_batches_are_the_jobs_own_or_can_be_made_again` guards the other side.

**Cost.** The batches are kept, but no command can resume from them. A kill while a finished job's folder is being deleted
can leave such batches too, which the user then has to remove. `inputs.json` has one more field.

**Independent check.** Three nodes of `--peers` lost their manifests and kept a stream's batches. A new job with the
same stream succeeded, and all three folders were set aside.
