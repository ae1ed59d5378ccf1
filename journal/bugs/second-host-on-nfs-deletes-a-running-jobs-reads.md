# On NFS a second host deleted the reads of a running job, whose locks did not reach it

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `slurm/second-host-on-nfs-deletes-a-running-jobs-reads`. Also, a user who could only read OUT could
block every job with `flock`.

**Cause.** thresh locked folders. Linux keeps such locks within one client of NFS, and anybody who can open a folder can
take them.

**Fix.** It locks private files that are open for writing, and the last holder deletes them. Where locks on files are
local too, as in the reviewers' model of NFS, the second command still gets in. But it now sets the folders aside, and
the first command resumes from them.

**Test.** `a_user_who_can_only_read_out_cannot_lock_a_job_out_of_it` holds locks on both folders, and checks that the
job locks a private file. Without the fix the job is refused. No real NFS was tried.

**Cost.** NFS can keep the lock of a host that has died, and the message then names the file to remove. The jobs of two
users no longer keep each other out of one OUT, though neither can replace the other's files.

**Independent check.** The reviewers' script holds. No real NFS was tried here either.
