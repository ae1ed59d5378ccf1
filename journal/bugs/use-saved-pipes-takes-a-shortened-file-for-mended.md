# `--use-saved-pipes` took a shortened file for a mended one

**Found by.** A tester of [an earlier fix](job-killed-before-the-damage-refuses-the-mended-file.md).

**How it showed.** A job had saved all of a file and of a pipe, and was killed. The file was then cut between two records. A resume with that
option, for the pipe's sake, exited with 0 and 25,000 of 30,000 reads, and deleted the batches of the whole file.

**Cause.** That fix let the option vouch for any file that begins as before.

**Fix.** If no damage has been met, a shorter file mends nothing, and is refused.

**Test.** A case of `a_job_that_was_killed_before_it_met_the_damage_takes_the_mended_file_if_that_is_asked_for`. Without the fix the job succeeds.

**Cost.** A cut file cannot be mended by dropping its last record until the job has met the damage.

**Independent check.** The first case is refused, and the changed test only gains a case. A sound file that was shortened is still taken for
a mended one, with no option and no warning, if the job has failed for damage in another file.
