# A refused command deleted the secret, without which the saved reads were nobody's

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `state/refused-resume-deletes-the-secret`, where the nodes' folders were links or open to the group,
and `files/refused-local-command-strands-a-slurm-jobs-stream`, where they were on other hosts.

**Cause.** The secret that thresh makes was part of a job's identity. And the clean-up took a folder that it could not
use, or a listing that failed, for no folder.

**Fix.** That secret is no longer part of the identity of a local job or of one of `srun`. It is also removed only if it
is certain that no node's folder and no record of a job of `srun` is there, and no other process uses the folder.

**Test.** `a_resume_that_is_refused_leaves_the_job_resumable` and
`a_local_command_that_is_refused_leaves_a_job_of_srun_resumable`. Without the fix the secret is gone in the first, and
the stream in the second.

**Cost.** None.

**Independent check.** Both scripts hold, and their jobs resume. Reading the code showed no other way to lose the secret.
