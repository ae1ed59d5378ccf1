# The loss of the batch script's host was not requeued

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In `slurm/loss-of-the-batch-host-is-not-requeued`, under Slurm 22.05, the other tasks finished, but
nothing ran `check`, and the allocation stayed, idle.

**Cause.** `#SBATCH --no-kill` keeps the allocation even when its script is gone. Without that line, the loss of any host
ends the job.

**Fix.** The example starts a small step on up to three hosts, which requeues the job once the script's host has left
the allocation. The job then resumes from its state. [A later fix](batch-host-that-is-marked-down-is-not-requeued.md) puts that step on every host.

**Test.** `a_job_that_loses_the_host_of_its_script_is_requeued`, in `jobs_under_slurm`. With the old script the job is
never requeued. The reviewers' case has a copy of the old script, and holds when it is given the new one.

**Cost.** Three calls of `squeue` in ten seconds, and a step that Slurm's accounts show as cancelled. A user's own script
needs the same lines, and they need Slurm 20.11.

**Independent check.** Under a real Slurm, the job was requeued and finished after losing its batch host twice, and after losing another
host first. It was not requeued if that host was marked as down while it still ran, or was lost together with the next two. In a job array,
the loss of the last task's host requeued the other task too.
