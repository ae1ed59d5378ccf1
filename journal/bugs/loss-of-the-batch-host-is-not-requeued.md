# The loss of the batch script's host is not requeued (open)

**How it showed.** In Slurm 22.05 the other tasks finish, but nothing runs `check`, and the allocation stays, idle.

**Cause.** `#SBATCH --no-kill` keeps the allocation even when its script is gone.

**What was tried.** Nothing yet. The example needs something on another host that notices the loss and requeues the job.

**Test.** [Its script](../../tests/known/slurm/loss-of-the-batch-host-is-not-requeued.sh) is expected to fail.
