# A stream job of `srun` did not always resume

**Found by.** An independent tester of Slurm, a model.

**How it showed.** The example script's retry or requeue of a job without `--job-name` was refused once a stream was closed. A resume was also refused after a cleaner had deleted the job's empty marks.

**Cause.** Only a name or `--use-saved-pipes` vouches for the reads of a closed stream. And marks were empty files.

**Fix.** The record notes the Slurm job that began it. If that is its own, the script adds `--use-saved-pipes` when it tries again. thresh itself lets neither that nor the run id vouch, since a user's script may assemble several samples.
Each mark now has one byte.

**Test.** `the_example_resumes_its_own_closed_stream_without_a_name` and `a_job_resumes_after_a_cleaner_has_deleted_all_empty_files`.

**Cost.** The record has the field `slurm_job`, which earlier releases ignore. A mark takes one block of the disk.
