# A job that is longer than its allocation

**The problem.** At its time limit Slurm killed the example's job, which ended as TIMEOUT. Its state was in the scratch space of hosts that the next allocation need not get, and that many sites wipe.
A new submission then began afresh in silence.

## Where the state goes

The move of this section has been [replaced by copies](copies-at-the-time-limit.md). It is last in `714e4fe5`.

| Option | Verdict |
|---|---|
| Keep the state of every job in `OUT/state` | Every job would write two copies of its reads and three of each checkpoint to the file server, for a case that most never meet |
| Move only the checkpoints | The next allocation would read all files again, and that is the longest stage where one file server has them |
| Move it at SIGTERM | Slurm allows 30 s by default. That signal also means that the other hosts go on, and get the reads |
| **Move each node's folder to `OUT/state` at SIGUSR1** | It costs nothing until then. A job with `--keep-state` already runs there, on any number of other hosts, so resuming needed no new rule |

The job stays in `OUT/state`, so later stops move nothing. A `--state-dir` on the hosts is moved too, and then serves only for spills. The record says so, since a user who gives a `--state-dir` to get away from a full OUT must still be obeyed.

All copies of a batch are moved, which is twice the bytes that are needed. One copy would have the next team make the second at once. The cost on a real file server was not measured.

## When

`#SBATCH --signal=USR1@300` is the usual way, but has a fixed lead: a job of `--time 5` would be stopped at once, and one of two days would get five minutes for terabytes.
So the script asks Slurm for the end of the allocation once, and again when that is near, since an administrator may have moved it.

A stage that is longer than an allocation would have the job requeued for ever. So a task asks for a retry only if it has a checkpoint that it did not have at its start, or more batches while there is none.
A job of one task is a local one, and is simply killed, with its state in OUT. For that the script has a limit of 20 allocations.

## The watchers

Every host watched for the loss of the script's host by `squeue`, which made one call in 3 s. Sites allow about one in two minutes. Now the script writes a tick to the watchers' standard input, which `srun` passes on.
A file in OUT would have needed a folder that the script must not make, and attributes that NFS does not cache. One slow call stays, for a host whose `slurmd` has died while the script runs on.

## After a fault

An independent tester, a model, found three ways in which one ordinary event spoilt the stop.

| Event | What happened | Now |
|---|---|---|
| A host dies in the last minutes, and Slurm has not noticed | After SIGTERM, `srun` waits for that host for KillWait and 2 s, by default 32. The script left 10 s, and ended as TIMEOUT | `srun` gets SIGKILL. The probing of hosts also ends at the time to stop |
| An attempt fails, and the next has less than a stage of time | Its tasks had finished no stage, and exited with 1 | The script requeues after any later attempt whose time is up. A true error then shows in the next allocation's first |
| SIGUSR1 comes just after publishing | The tasks moved their state to `OUT/state`, where it stayed | A task that finds its step's new result in OUT succeeds, and clears the state. It looks before the move and after it |

A few seconds of grace for a job that is publishing would only have moved the last moment. A job with a stream keeps its state then, and so does a job of one task, which the signal kills.
The tester's first two cases were requeued under Slurm 22.05 with its own clock and KillWait, in one run each. The tests in CI have a mock of `srun` for those.

## Tests

`the_example_takes_a_job_through_three_allocations_on_other_hosts` has a real Slurm, but a `squeue` that lies about the time, since Slurm's least limit is a minute.

One run had Slurm 22.05's own clock: 30 Mb at 40x on two hosts of one core, with `--time 1` and `THRESH_TIME_TO_STOP=44`, on other hosts each time and with the scratch space wiped.
The first allocation ended while counting, and moved 606 MB in about a second. The second began with the scatter and ended after cleaning. The third began with the anchors, and gave the contigs of an undisturbed job.
The script called `squeue` seven times in all. With 6 s less for each, the second allocation finished no stage, and the job failed with that reason. The round of counting and cleaning is one stage, and about half of a job.

Slurm 26.05 was not at hand. That its cgroups are no longer called `job_N` is taken from a public report, and only a test of the text covers it.
