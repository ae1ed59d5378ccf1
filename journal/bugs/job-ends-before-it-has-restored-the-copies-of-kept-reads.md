# A job ended before it had restored the copies of its kept reads

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** A run on kept reads, with one new disk, succeeded from its checkpoints before the copying was done. The next loss took reads whose
files were gone.

**Cause.** The copies of files were always restored in the background, and the end of the job dropped the rest.

**Fix.** They are restored first if no member can read the file, or under `--keep-state`.

**Test.** `a_job_that_keeps_its_reads_restores_their_copies_before_it_succeeds` fails in all 6 seeds without the fix.

**Cost.** Such a job waits for the copying after a loss.
