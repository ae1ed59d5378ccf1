# Exit 0 with another sample's contigs

**Problem.** An independent test found three ways in which a command exited with 0 although the contigs were not of the
reads that it meant. In each, thresh took the absence of an objection for agreement.

| Case | Cause | Now |
|---|---|---|
| A job of `--peers` was killed and run again with `--force`, with one node naming another lane and starting 6 s late. Seven nodes exited with 0 and the old contigs | The leader waited 5 s for latecomers, and then resumed | Under `--force` it waits for every node until `--pause-limit`, and then fails. Without, it goes on, and the log and `run.json` name the nodes that it has not heard |
| A job was interrupted after its streams had closed, and the command was run for the next sample | Nothing distinguishes that from resuming | It is refused, and the reads are kept, unless there is `--use-saved-pipes` or a `--job-name` |
| Rank 0 was left out, and exited with 0 with the previous sample's `contigs.fa` in its own OUT | Only members of the last team cleared their OUT. The others logged a warning | Every node looks at its OUT before it exits |

## Choices

**Who refuses a closed stream.** The command could do it by itself, from its own folder. But a node that rejoins a running
job also finds the stream closed there, and a node with an empty folder finds nothing. Only the leader knows that the
job as a whole has been started again. It already refused a closed pipe of which a node had no record, so streams joined that rule.
One closed stream of several is enough, or the next sample would be mixed with it. A local run that restarts its own
dead nodes is still the same command, and tells them so.

**The refusal comes before the job is adopted.** It used to follow, and lived only in the leader's memory. By reading, a
leader that died between the two commits had a successor that resumed without it.

**Remove the old assembly, or fail?** Failing alone is simpler, but would make a slow host cost the job its exit code.
Removing alone is dangerous: a node that wakes late, in a shared OUT, would delete the *next* job's assembly. So a node
notes which assembly OUT held at its start, removes only that one, and fails if it finds any other.

**Advice.** "Start afresh with `--force`" did not work for one late node, since the others kept the old job. The message
now says to do so on every host, or to remove the state folders if there are streams. A node that never met a leader was
told that the job's success was its own; it is now told that its command was never heard.

## What the first fix missed

| Seen | Now |
|---|---|
| In a rehearsal of the first case, one process escaped being killed. The six forced commands counted as restarted nodes of a running job, and exited with 0 and the old contigs | A job is being resumed if *most* of its processes are new, and not only if all are. So if most nodes crash at once after a stream was closed, they too need `--use-saved-pipes` or a `--job-name` |
| If only one node names the stream and that node is late, nobody objected to resuming it | The job waits for a node that names it, unless another has `--use-saved-pipes` |
| `--job-name "$sample"` with the variable unset counted as a name, though the job's identity was that of no name | An empty name is refused |

## On separate hosts

Eight hosts of 2 cores, each with its own lane of a 16 Mb genome, and the default assembly. Each row is one run of each build.

| Schedule | `8f81d83` | `c4b651c` |
|---|---|---|
| Killed in the scatter; `--force`, with one node 6 s late and naming another lane | Seven exit with 0, and it with 1 | All exit with 0, with the bytes of an undisturbed run of the new reads |
| The same, 20 s late | | The same |
| The same, and that node never comes | | Seven exit with 75. Without `--force` they then warn, and finish |
| Rank 0 has a disk of 20 operations a second, and an old assembly in its OUT | It exits with 0, and the old `contigs.fa` stays | It exits with 0, and its OUT is empty. Rank 1 has the right bytes |

## Tests

They are in `faults/other_samples.rs` and `saved_reads.rs`. The fault tests that restart a whole job with a closed stream now
give `--use-saved-pipes` or a `--job-name`, and are otherwise unchanged.

## `--force` beside a run that is alive

While the old run had a leader or half of the processes, a new process counted as a restarted node. One with other reads was refused,
but its fellows exited with 0 and the old contigs.

| Option | Verdict |
|---|---|
| `--force` ends the old run | A command that is given twice by mistake would cost a running job. Not built |
| `--force` never joins a run that is alive | A forced job could not get a crashed node back, and without the option that node is refused for the old assembly in its OUT. Not built |
| Refuse a process at once if its predecessor had no `--force` | Built first. A lone survivor that had not yet noticed the loss of its voters turned away a whole new run |
| **Keep it on standby, and fail it when the job ends** | Chosen. It is let in if its predecessor had `--force` too, and all nodes are there and agree with the job |

The old processes still finish their own job, and say so truly. The price is paid by a forced job that has lost one node for good:
another that restarts stays out, and exits with an error.

On 8 hosts of 2 cores, two nodes of a forced job were killed in the scatter and started again, one with another lane. At `bb507ec`, its fellow
exited with 0 and the old contigs were published. At `10dc4e7` nobody exited with 0 in three such runs, one of them of a job begun without
`--force`. The two held the only copies of some batches, so there the old run failed as well. With the same reads, both rejoined and the bytes were right.
The first and the last row of the table above held too, the last with a thin link: a slow disk no longer had rank 0 left out.

## An old process on the host whose reads have changed

If all commands have `--force` and the old process is still alive there, the new command fails, since its folder is in use. On hosts whose
old process had ended, the same command could not be told from a restart, and exited with 0 and the old contigs.

| Option | Verdict |
|---|---|
| A forced resume waits until no old process is left | A forced job would fail whenever most of its nodes crash and are restarted. Nor does it cover a minority. Not built |
| **The refused command tells the old process, and that job fails** | Chosen (`9724e99`). It takes `--force` on both, the same OUT and other reads, so a command that is merely given twice costs nothing |

## What remains

That command must come before the old job ends, and the old process must be able to answer. It cannot tell whether a pipe would bring other reads.
