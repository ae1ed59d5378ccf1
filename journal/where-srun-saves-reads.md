# Where a job of `srun` saves reads that cannot be read again

One crash of the script's host ends an allocation. A site that then wipes the hosts' scratch space [took 33 of 66 acknowledged batches](bugs/crash-of-the-scripts-host-loses-acknowledged-reads.md).

| Option | Why not |
|---|---|
| Avoid only `SLURM_TMPDIR` | A private `/tmp`, a `TMPDIR` for each job and an epilog that removes the user's files all do the same. No task can see the last of those |
| Refuse without `--state-dir` | The job must run by default |
| Write each batch both to scratch and to OUT | It doubles the writes. It was put off at first, and is now [done](#backups) |
| `OUT/state` for all jobs | A job of files can read them again, and would pay for a shared filesystem for nothing |

So a job with `--stream` or `--keep-state` uses `OUT/state`, and spills to the scratch space. A host that has such a job of an earlier release in its scratch space goes on there.
The cost on a real file server was not measured.

## What I had not foreseen

- A closed stream could no longer resume on fewer tasks, since the surplus folders counted as unread. Each node now takes over its share of them, as for files.
- [A frozen task](bugs/frozen-task-keeps-a-stream-job-from-resuming.md) holds its folder against a successor on any host.
- Most tests of requeued jobs still passed, but no longer tested hosts with their own disks. They now name a state folder on each host.

## Backups

If one of the job's hosts exports OUT, the loss of its disk [took both copies](bugs/host-that-serves-out-holds-both-copies.md).

| Option | Verdict |
|---|---|
| Use the scratch space instead, if a host is seen to serve OUT | A crash with a requeue is far more common than a lost disk, and would lose reads again |
| Write to both only if a host is seen to serve OUT | It misses a filesystem such as Gluster on the job's hosts, and a server whose task is late |
| Write to both always, and fail with either | A small `/tmp` would fail jobs that a sound file server keeps safe |
| Write streams to both always, and fail with the backup only if a host is seen to serve OUT | Chosen |

A host is seen to serve OUT if it has that on a local filesystem or mounts its own export, and some other host does not. Files that are to be kept get a backup only then, since they can be read again while the job runs.

I had guessed that the store would need two folders for each node. It needs none: the backup wraps the node's disk, and is a node's folder like any other.
To copy a resumed node's old batches when their file is opened or first synced would have looked like a hung disk. So they are copied as the store reads them through.

The same command does not resume from the backups by itself. A lost OUT looks like one that the user has removed to start afresh. So it begins a new job, keeps the backups, and names them.
No real NFS was tried. The tests give each task a list of mounts of their own.
