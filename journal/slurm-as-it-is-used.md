# Slurm as people use it

All of this was seen with Slurm 22.05. `faults/slurm.rs` and `ownership/filesystems.rs` keep it so.

## Is this process one of several tasks?

Jobs and steps inherit every variable of whatever starts them, so `SLURM_STEP_NUM_TASKS` proves nothing. Two ordinary cases waited for tasks that
never came, and exited with 75.

**A batch job that a step has submitted** has all of that step's variables.

| Test | Verdict |
|---|---|
| `SLURM_GTIDS` has as many tasks as the step has on this host | Blind if the step had one task on each host, as is usual |
| `SLURM_TASKS_PER_NODE` equals the step's | Blind if both have one shape, and `srun --preserve-env` is documented to keep the job's |
| `scontrol show step` | A busy controller would decide how the job runs, and the job may have a step of that number |
| **The title of the task's parent, or the cgroup, names the batch step** | Exact. It is blind only where processes are hidden and there are no cgroups |

The cgroup's name has been tested only as text.

**The shell of `srun --pty`** is truly task 0 of four. `SLURM_PTY_PORT` alone is not enough: `srun --pty script` runs on all tasks, and a step
that is started from the shell inherits it. An interactive shell gives each command a process group of its own, and only task 0 has a terminal. All
three together tell the cases apart. Running alone if nobody else comes was rejected: with an OUT that is not shared, every task would assemble everything.

## Memory

Slurm sets either `SLURM_MEM_PER_NODE` or `SLURM_MEM_PER_CPU`, and leaves the other as it was inherited. Both orders occur, so neither can be preferred. The
controller is now always asked, which costs one more call for each task. The variables serve only if it does not answer, and then the lesser does.
With both set, `srun` itself refuses to start, so the example script unsets them.

## One file that all tasks replace

Every task writes `OUT/state/peers`, since any other may die. A task that read it just as another replaced it got ESTALE, and took it for the
user's. Of 48 tasks on the model of NFS, 1 to 18 died. Every small read now begins again after ESTALE, for as long as its folder exists, and any other
failure is reported as what it is. That replaces the receipt's own loop.

## Folders without hard links

Only the secret and the list of peers needed one, to let the first writer win. `RENAME_NOREPLACE` would serve exFAT and Windows shares, but FUSE
mounts need not have it. Taking turns by `O_EXCL` needs nothing else, so it is the one fallback. Links stay where they exist, since a turn has
to be given up after 20 s, and a host that stalls for longer in its turn could then replace the winner's file.

## Trying again

The example runs `srun` up to three times. `srun` reports the highest code of any task, so a task that was killed hides the 75 of the rest, and
codes above 128 count too. The allocation's variables still name hosts that have been lost, so later attempts ask `squeue` how many are left. A job
with a stream needs its number of tasks, and ends with 75 instead.
