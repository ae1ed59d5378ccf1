# How the tasks of `srun` find each other

**The council's log, and the choice of it after a requeue, are gone:** see [the simpler coordination](coordination.md). Tasks still meet as described.

## The problem

`srun thresh assemble ...` must be the whole set-up. Slurm tells each task its number and the names of the job's
machines, but no ports, and gives it no secret. Tasks may start late or never, and an earlier attempt may have left
files behind.

## The options

| Option | For | Against |
|---|---|---|
| PMI, as MPI does | It is made for this. | Its barrier needs every task, and it depends on how the site built Slurm. |
| Addresses worked out from the node list, and a port from the job's number | Nobody waits, and a late task can still join. | The port may be taken. Slurm's node names need not be host names: those of our own test cluster are not. A secret still needs a shared folder. |
| **Cards and a roster in `OUT/state`** | The kernel picks ports, and the secret lies beside them. | Everyone waits for the last task, or for a time-out. |

Only the third was built. Since the secret needs a shared folder in any case, the second would save nothing but the
wait, and that is short. With Slurm's variables set by hand, on tmpfs and a busy machine, the roster was there 0.02 s after
the last of 8 tasks was started, and 0.14 s after the last of 200. It has not been tried on NFS or Lustre.

The folder is named for the job, its requeueing and the step, so stale files are never read. A majority goes ahead after
20 s without an arrival. A task that comes later leaves without touching OUT, even with `--force`.

## A requeued job with part of its state

The obvious design keeps the council's log across attempts, as `--peers` does. But a requeued job gets some of its old
machines and some new ones, and a council that has lost most of its disks, though not all, rightly waits for ever.
Five peers, restarted with three of their folders wiped, all gave up with "found no leader".

Always founding a new council would lose which streams are closed, and with that the resuming of a job whose input is
gone. So each card names the council whose log its task has. If all but one agree, that council goes on; otherwise the
roster names a new one. `tests/slurm.sh` requeues with all, four and none of six folders wiped.

## What Slurm taught us

These are from Slurm 22.05.

- Neither a task's environment nor `scontrol show job` says whether `--no-kill` was given. The warning therefore reads the
  batch script and the command line of `srun`. It cannot see flags on the command line of `sbatch`, and says so.
- With the flags, a job outlived a killed task and then a node that was set down. `srun` reports such tasks as
  killed, so the example script judges by `contigs.fa`.
- The requeue test failed in several runs, with the job gone and nothing in its log. I suspected that Slurm had put the
  start time back. The controller's log said "Job credential revoked": a job cannot start again in the very second in
  which it was requeued. The test now starts it two seconds later.
