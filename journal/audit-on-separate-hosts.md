# An audit on separate hosts

The auditor wrote none of the code, and took what [the audit on one machine](audit-after-paced-waves-and-spilling.md) could not: power cuts, real partitions,
sick hosts, and hosts that share no filesystem. Of 556 jobs, 468 met a fault. No assembly had a wrong byte, no count was wrong, and no job failed for
want of an acknowledged batch. **Beside those jobs, on one machine, an evaluation of a damaged part was wrong and exited with 0.**

## The schedules

Twelve hosts of 2 cores ran the jobs, and a thirteenth was the client. A job began every 1.4 s on 3 to 12 of them, so that several ran side by side. The driver shares
no code with the project's harness, and is not in the repository. It records each command, exit code, acknowledgement and answer, and the checksums of OUT.
After a power cut it runs each unfinished command again, and after code 75 it does so once.

- **The jobs** were default assemblies of a 6 Mb `plant` in gzip pairs, each host with its own lanes, with and without `--parts`; three streams of a 1 Mb
  one, some with `--serve`; and evaluations, of a file that only one host has or of an assembly in parts. From round 3 on, some replaced an earlier assembly under `--force`.
- **Faults of hosts** were drawn at random every few seconds, and some overlapped: power cuts of one, six or all twelve, which drop what was not synced in the state and in OUT;
  whole, partial and one-way partitions; 10% to 15% of packets lost; and disks of 40 to 60 operations a second. In rounds 1 and 4, a host was destroyed and replaced by an empty one.
- **Faults of nodes** were aimed at a phase in over half of the jobs. A node was stopped, killed for good, or came back with its own, an old or an empty folder.

| Promise | How it was checked |
|---|---|
| 1. An acknowledged batch is saved. | A stream whose closing was acknowledged is never offered again, and the job waits 3 to 12 s for its last stream. There were 27,557 acknowledgements. |
| 2 and 3. Counts are exact, and none is answered early. | 396,000 lookups, asked from the job's start on, are compared with the simulator's counts. |
| 4. The results are the reference's. | All six files, and each copy of each part, are compared with `thresh reference`. Evaluations are compared with an undisturbed run. |
| 5. Too great a loss is loud. | Each job without a result was matched to a cause, from its faults and its errors. |
| 6. Exit 0 is true, and assemblies are not mixed. | OUT is read at each exit, and again after a last power cut of all hosts. From round 3 on, it is also read after each power cut. |

| Round | Build | Jobs | With a fault | Right | No result | Wrong |
|---|---|---|---|---|---|---|
| 1 | As of `4c89d9c` | 157 | 114 | 155 | 2 | 0 |
| 2, mostly power cuts | The same | 121 | 109 | 117 | 4 | 0 |
| 3 | The same | 121 | 112 | 105 | 16 | 0 |
| 4 | `3a08784`, with a trial fix | 157 | 133 | 148 | 9 | 0 |

The 31 jobs without a result had failed with an error, or were still waiting when their round ended. In 15, of round 3, a host that they needed stayed cut off.
Two evaluations refused to go on because a host had missed the end of a forced job and still held the earlier assembly. The other 14 had lost an input: a lane that was
not yet saved, or the assembly or one of its parts, in some cases behind a lasting partition.

## What was found

- **`thresh evaluate` checked only the size of each part of an assembly.** With bases changed in one copy, it gave QV 49.3 for 99.0, though the other copy was sound and
  the manifest has each part's CRC-32. It was found by hand, and no job of rounds 1 to 3 met a damaged part. The trial fix passes over such a copy: of six such jobs in round 4, five
  were right and one was refused for another reason. But it would have every node of a shared filesystem read all parts. The remedy that
  was chosen instead, in which the one reader of a part checks it and refuses the job, was not part of these rounds.
- `evaluate --help` says that `--force` replaces a finished evaluation. Under `--peers` that is refused.
- A job that has waited for lost reads can end with its latest fault as the reason, such as `no progress for 40 s: lost node 6: it was silent for 2.5s`. Only the
  earlier warnings then say what is missing.
- A command that is run again at once after code 75 can meet the job that is just failing, and exit with 75 again.
- Checkpoints are not synced, by design. So after a power cut of all hosts, these short jobs counted their k-mers again.

The judge was at first wrong about two jobs of round 3. Each evaluation began before `--force` had replaced the earlier assembly, and rightly judged that one. The judge now accepts that in this case
alone, and only if the result is byte for byte that of the earlier assembly.

## Again, at `e912bd9`

With fresh seeds, 157 jobs ran on these hosts, and 131 met a fault. None was wrong, and 145 were right. Eleven had lost an input, and one refused an assembly that differed between two hosts.
The audit on one machine was repeated too: 458 of 458 schedules, with 851 faults, kept every promise.

## What was not audited

No bug was planted to try the driver. Slurm, full disks, `--memory`, more than 12 hosts and real disks' honouring of a sync were not audited.
