# An independent check of the job's record

[The record](one-record.md) and [the upgrade](upgrading.md) replaced all code that says which job or reads these are. This check is by a model that wrote none of it. It looked for
lost acknowledged reads, and for another sample's result with exit 0. The build is `d0455cbe` unless another is named.

**No acknowledged read was deleted. Two plain histories gave another sample's contigs with exit 0, and one upgrade stranded a stream.**

## Schedules of faults

A black-box checker runs each node in a network namespace of its own, records what clients send and get back, and judges that record against the reference. The machine was loaded,
with up to ten runnable threads for each core. The first two rows had 681 kills, 269 cuts, 110 pauses, 341 empty, old or damaged disks, and 19,980 acknowledged batches.

| Schedules | Seeds | With a breach |
|---|---|---|
| The usual families | 500 from 1200000 | 8, all of one name for two samples |
| New: `4f0f696` begins the job and is killed. This build resumes it, perhaps with a disk less, and a client first offers other reads | 50 from 1200500 | 0 |
| New: all nodes die, and one or two records are lost, empty, cut or old | 50 from 1200550 | 10, all of find 7 |
| New: the usual families, with the files as shuffled BAM and CRAM | 150 from 1200600 | 2 of one name, and 1 that the checker caused |

**One name.** In all ten, host 0 names no reads, and starts its next sample before it has joined the last. Its OUT then gets the last sample's contigs, and all exit with 0. The author says that
nothing can tell this apart, and that is right: the commands that run are, word for word, those of a sound job whose first host has no reads and an OUT of its own. The job has recorded nothing for that rank. Among the 500,
all 8 such schedules broke, and none of the 9 with two names. The 50 other schedules with one name held, among them the 7 in which a node misses the stop, which `4f0f696` fails.

**Seed 1200658.** A paused node ended by SIGHUP in the second in which the shell exited that had started the checker. A stopped `sleep` ends in the same way there, and a running one does not, nor does one in a session of its own.
The checker now gives each process such a session. That would also explain the author's seed 710018.

**The checker itself** had to learn the new layout. The author's patch excused any folder whose record had another name or none, and a leftover record of any size. It now excuses only the names of jobs that have used that
state folder, and 4 kB. It also notes which files it has damaged, since a pattern that matches nothing would pass: 39 of 48 damaged disks had a large file by then. All 24 doctored records still fail.

## Histories

About thirty were written after reading the code: local, with `--peers` and under an imitated `srun`, with and without an upgrade. Another 1,200 were drawn at random. Each of those has ten commands on two samples at one path,
with kills, `--force`, `--keep-state` and `4f0f696` for the first few. They found nothing; two alarms were mistakes of the oracle.

| | History | Result | In `4f0f696` | Now |
|---|---|---|---|---|
| 1 | A loop stages each sample at one path, runs one command with `--keep-state`, and moves OUT away. The next staging fails | **Exit 0 with the last sample's contigs.** A finished job's own command counted as known to mean its reads | Yes | Refused. It takes the result, or the user's word |
| 2 | A's command is killed before its first manifest. B, at the same path and into another OUT, resumes that empty job, whose record keeps A's command. With the file gone, A's command is run again | **Exit 0 with B's contigs** | Yes | A job without a manifest is begun anew |
| 3 | `4f0f696` has assembled two samples from pipes, and kept the second. `--use-saved-pipes --force` into the first one's OUT | The second's contigs, which the manual says are refused. Old receipts have no checksums of streams | Yes | Refused, unless the receipt's id shows that job |
| 4 | `--state-dir` is named `job-` and 16 hexadecimal digits, and never was a job's folder | The same command begins another job. The acknowledged reads stay, unused | No | Mended |
| 5 | A job of `4f0f696` has a closed stream, and files that only this build pairs, such as `_pe1`, `_for`, or `_1` and `_3` | **After the upgrade, the same command is refused** | | Mended |
| 6 | The first command after an upgrade is a local one, and is refused. The job of `srun` is then resumed with a new host | It needs `--use-saved-pipes` | | Mended |
| 7 | One peer loses only its `record.json`, in a job with a closed stream | All ask for `--use-saved-pipes`, though the loss of that whole disk needs nothing | Yes | Stays so |
| 8 | Another assembly is copied into an OUT, and evaluated with the files gone | That OUT's receipt vouches for its kept reads | Not tried | A receipt speaks only for its own files |
| 9 | The OUT of an interrupted job of `srun` is moved aside, another job of its name uses that path, and it is moved back | Its closed stream is open again. The reads stay, unused | Yes | Mended |

These held: other numbers of peers, tasks and nodes; `--force` with other reads; an upgrade of one host before the others, and beside a running job; the old build run on new state; two samples that `4f0f696` had kept in one
folder; a job's folder as `--state-dir`; kept BAM; and two BAM files with one header of 60,000 lines on two hosts.

## Tests that were changed

| Change | Verdict |
|---|---|
| New paths, and the words of a warning | As strict |
| Nine tests add `--use-saved-pipes` | As strict. The rule has changed, and `kept_reads.rs` asserts the refusal without it |
| State of another build is now state of a later format, in two tests | Stricter, since `--force` is refused too. The lock of an unreleased build is no longer tested; a running job of `4f0f696` keeps this build out when tried by hand |
| A job's folder is named instead of renamed, in two tests | As strict |
| What a node leaves if another has missed the end, `cp -u` in `ends.rs`, and the peers' pipe in `sequences` | As strict for the new layout |
| The refused local command beside a job of `srun`, the wait for the first of two pipes, and the first task's log | As strict |
| The upgrade tests, the manifest as JSON in `old_disks.rs`, and Slurm's flags | As strict, or stricter |
| A user's file or a neighbour's folder in the state folder | **Looser.** They were planted where thresh never goes, though the first id of a peer's folder follows from the job's name. The empty folder that is closed before use was dropped. It holds when tried by hand |
| `out_cannot_be_a_nodes_folder` | **Looser.** Its successor uses `s/node-1`, which is no node's folder any more. It holds when tried by hand |
| `success_does_not_delete_another_jobs_batches_…` | **Looser.** It demanded that the folder is gone, and now only its batches |
| Three voters, in `partitions.rs` (`aceb6cd5`) | As strict. The tests had taken nodes 0 to 2 for voters, and now ask |
| The sample of the fault tests is made once for each build (`e3490dd0`) | As strict, with the same seeds and options |
| The swap whose killed writer holds its lock (`43ce4983`) | Sound. If `check` takes over 500 ms to start, it passes without testing the wait |

## Afterwards

Each find has a test in `crates/thresh/tests/ownership`, and the three looser tests were tightened. One of those then failed: an OUT in a node's folder was accepted. It is refused again.

The fix of find 1 overturns three tests, which removed a finished result and ran its command again with a file gone. That is the very history of the find. They now assert the refusal, and then the same contigs with `--use-saved-pipes`.

For find 7, a peer without its record was made to go by its manifest. But that does not show whether the job has finished, so the next sample's command got the last one's contigs with exit 0. The rule was removed: asking for `--use-saved-pipes` is safe, and says what to do.

The first fix of find 2 began a job of `srun` anew whenever no task had a manifest. A sweep of faults then never ended: each attempt that died early left a record in OUT, which the next had to read, and 330 of them piled up. So a job without a manifest is still resumed by the command that began it.

## Not checked

Real Slurm and NFS, racks, disks that give errors, CRAM against a reference, and whether any sequence is lost.
