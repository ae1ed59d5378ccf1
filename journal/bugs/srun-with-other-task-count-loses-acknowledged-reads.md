# One attempt with another number of tasks lost the acknowledged reads of a job of srun

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `files/srun-with-other-task-count-loses-acknowledged-reads`: after an attempt with four tasks, the
original three no longer found their stream.

**Cause.** The checksum of the manifests was seeded with the number of tasks, the secret and the lineage, and the
folder's mark with none of them. So sound manifests counted as damaged, and were written over.

**Fix.** The seed is the folder's mark and nothing else. `OUT/state` records the number of tasks, and a job that may
have saved reads which cannot be read again is refused with any other.

**Test.** `a_mistaken_command_costs_a_job_of_srun_no_acknowledged_reads`, which also tries another `--state-dir`, and
`--force` with other inputs. Without the fix the four tasks start a new job.

**Cost.** Such a job can change its number of tasks or its inputs only once `OUT/state` is removed.

**Independent check.** The reviewers' script holds, and its job resumes. No other case was tried.
