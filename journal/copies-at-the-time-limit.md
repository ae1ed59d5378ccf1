# The stop for the time limit only copies

**The problem.** At SIGUSR1 each task [moved its folder to `OUT/state`](time-limit.md), and the job stayed there. Three independent testers, all models, wrote eleven scripts in which that deleted, hid or forgot the state.
Two lost the only copy of kept reads. They had three causes between them:

- The move deleted, and decided by the text of paths and a list of filesystems whether to do so.
- A task read one folder, and had to choose between its host's and one in OUT. Either can be the older or the shorter.
- Only the launcher for `srun` knew of the move, and only for a command with the same OUT.

## The options

None but the last was built. The others fell to the scripts on paper.

| Option | Verdict |
|---|---|
| Move, with a better test for the same folder, and a draft folder that is renamed when it is whole | A task still chooses. A stop that is too slow saves nothing, and a job whose OUT is full has some nodes there and some on hosts |
| Copy, work in OUT, and let each task bring what its host has | The job then needs room in OUT for all later checkpoints, and a `--state-dir` is ignored. A stream that was put on the hosts to outlast OUT's disk has both copies on that |
| Copy, work on the host, and read the copy where it lies | Every pass over the reads goes to the file server. The store would need files that it may not delete |
| **Copy at the stop, and fetch at the start** | One operation in both directions, which adds to a folder what it lacks. The job works where it would without a stop, and the node knows nothing of it |

Files of batches and checkpoints are only appended to, and have names that no other process uses. So the union of two folders is a folder, the longer of two files of one name is the later, and no order of cuts and hosts can hide anything.
A second stop copies only what is new.

## When a copy counts

Each file gets its name when it is whole and synced. My first plan was to write every manifest last, so that a cut copy would not count at all.
But a job of files checks its batches against its manifest, and reads again what it lacks. With the manifest first, a stop that is too slow still saves the checkpoints and some batches.
A stream's manifest vouches that its folder holds every binding, so that one does come last.

A copy of an open stream also goes out of date: the job may resume on the same hosts, acknowledge more, and crash. It has the number of a folder of the last team, so its epoch must be that team's too.

## Wrong guesses

- **That copies need saving only at a stop.** A job that resumes from too few whole copies fails, but its team may by then be the last, and the first hosts would be refused as older.
  A kept job would leave a partial copy that looks like its reads. So a job that has copies saves them at every orderly end.
- **That a host can always bring its folder.** Over several allocations two hosts come with folders of one number. The second was renumbered and fetched another copy on top, so each node would have grown towards the whole job.
  A folder that its copy has whole is now dropped in that case. That was reasoned, and not seen.
- **That the rules for deleting a folder suit a copy.** In 3 of the first 80 random series, a stream's cut copy outlasted the success. I first blamed a copy that had no record yet, and mended that without reading the log.
  It had batches and no manifest, which is a reason to keep any other folder.

## What a task promises

It exits with 75 only if it has finished a stage, and has saved that. If it cannot save, it exits with 1 and names the folder.
A state folder that is not known to be on its host gets 75 all the same, since a large file server beside a small OUT is ordinary. That ends once a requeued job has found nothing to resume.

A local job stops in the same way. It notes no teams, so its copies [say where it has gone on](bugs/stopped-local-job-splits.md) with an open stream.

## Random series

Each series had two to four tasks under Slurm 22.05, with files or a stream, and up to three stops on changing hosts. Tasks were killed amid their copies, disks were wiped, and files were archived.
None of 245 lost or stranded a read, or gave other contigs. Eight left a stream's cut copy behind, and none of the last 72, which had that fix.
An independent tester, a model, then found three bugs that these could not: [an older local job](bugs/older-local-job-displaces-the-stopped-one.md), [a split](bugs/stopped-local-job-splits.md) and [a cut fetch](bugs/cut-fetch-blocks-every-resume.md).

## What it costs

Three tasks of one thread, with 16 Mb at 30x, were stopped after the graph and resumed on three other hosts. All folders were on one virtual disk, and the machine had over two runnable threads for each core. Each build ran three times, in turn.

| | `714e4fe5` | Now |
|---|---|---|
| From the signal to the last exit | 0.33 to 0.65 s | 0.30 to 0.34 s |
| State in OUT | 275 to 299 MB | 277 to 288 MB |
| Left on the first hosts | None | 277 to 288 MB |
| From the next start to its first team | 0.23 to 0.26 s | 0.46 to 0.57 s |
| The whole next allocation | 2.7 to 4.2 s | 3.8 to 4.8 s |

So each later allocation reads the state once from OUT and writes it once to its hosts. Its passes over the reads and its checkpoints then no longer go to the file server, which one disk cannot show. No real file server was at hand.
A later stop now has new checkpoints to copy. Hosts that the job does not get again keep their folders until the site cleans up, and its last log names them. A job that is never stopped lists `OUT/state` a few more times.

## A stage that is longer than an allocation (open)

A team [under churn](steady-churn.md) saves the results of tasks within its stages. So I let a job behave that way from its start, to see whether a stopped one should. The sample was the one above, run twice each way.

| | Usual | As under churn |
|---|---|---|
| Checkpoints | 8 | 17 |
| The longest stretch without one, as a share of the CPU time | 43%, 43% | 38%, 39% |
| CPU time | 22.9, 27.6 s | 27.8, 29.7 s |
| Most state | 330 MB | 464 MB |

That was dropped. The longest stretch is the scatter with the counting, and no shard is whole before every batch has been cut. To divide it takes a pass over all reads for each group of shards.
