# Where a job of `srun` saves reads that cannot be read again

One crash of the script's host ends an allocation. A site that then wipes the hosts' scratch space [took 33 of 66 acknowledged batches](bugs/crash-of-the-scripts-host-loses-acknowledged-reads.md).

| Option | Why not |
|---|---|
| Avoid only `SLURM_TMPDIR` | A private `/tmp`, a `TMPDIR` for each job and an epilog that removes the user's files all do the same. No task can see the last of those |
| Refuse without `--state-dir` | The job must run by default |
| Write each batch both to scratch and to OUT | It is the only option that is safe in every case. But it doubles the writes, and the store would need two folders for each node. It was not tried |
| `OUT/state` for all jobs | A job of files can read them again, and would pay for a shared filesystem for nothing |

So a job with `--stream` or `--keep-state` uses `OUT/state`, and spills to the scratch space. A host that has such a job of an earlier release in its scratch space goes on there.
The cost on a real file server was not measured.

## What I had not foreseen

- A closed stream could no longer resume on fewer tasks, since the surplus folders counted as unread. Each node now takes over its share of them, as for files.
- [A frozen task](bugs/frozen-task-keeps-a-stream-job-from-resuming.md) holds its folder against a successor on any host.
- Most tests of requeued jobs still passed, but no longer tested hosts with their own disks. They now name a state folder on each host.

## What is left

If one of the job's hosts exports OUT, the loss of its disk takes both copies. It takes the job's record and its results too, wherever the batches are.
The other tasks could see that from their mounts, and use their scratch space. But they cannot see whether that lasts, and a crash with a requeue is far more common than a lost disk.
Such a job needs a `--state-dir` on the hosts' own disks.
