# An audit after the first fixes

The auditor wrote none of the code, and checked `faaac1b`, built with optimisation and overflow checks. Of 1,000 schedules of faults, 7 broke a promise, and
66 added schedules found a third kind of breach. **None lost an acknowledged batch or gave a wrong count or contig.** Of the reviewers' 124 scripts,
105 hold, 16 show their bug, and 3 can set their case up only in an adapted copy, which holds.

## The schedules

The reviewers' checker, which is not in this repository, runs each node as a process with its own network namespace, state folder and OUT. It kills, pauses
and cuts off nodes and clients, gives them old, empty or damaged disks, and judges the record of all that a user could see. The seeds, 20000 to 20999, were new.
The machine was heavily overloaded, but no breach needs that as its explanation. The checker's self-test passed: 2 sound records were accepted, and all 22 doctored ones refused.

| Promise, by the reviewers' number | Schedules that could show it | Broken in |
|---|---|---|
| P1. A lone node acknowledges nothing | 32 | 0 |
| P2. A batch outlives one crash | 126 | 0 |
| P3. An acknowledged batch is in the result | 540 | 0 |
| P4. Other reads do not block a stream | 120 | 0 |
| P5. A closing is final | 618 | 0 |
| P6. Lost copies are made good | 32 | 0 |
| P7. Counts are exact | 927 | 0 |
| P8. `submit` tells the truth | 618 | 0 |
| P9. A file counts once | 520 | 0 |
| P11. Lookups are exact | 396 | 0 |
| P12. No lookup is answered early | 396 | 0 |
| P13. A serving job stays up | 394 | 0 |
| P14. The results are the reference's | 927 | 0 |
| P15. One job gives one assembly | 927 | 0 |
| P16. No contig appears twice | 927 | 0 |
| P19. One fault is survived | 291 | 0 |
| P20. A failure ends by saying why | 256 | **4** |
| P21. No contigs come from part of the reads | 927 | 0 |
| P22. Nothing hangs | 1,000 | 0 |
| P23. The same command resumes | 647 | 0 |
| P24. A torn input is refused | 6 | 0 |
| P26. Exit 0 is true | 924 | 0 |
| P27. Other exit codes are true | 1,000 | **3** |
| P28. The user's files stay | 1,000 | 0 |
| P29. `--force` keeps the old assembly until the new one is whole | 64 | 0 |
| P30. `check` is true | 710 | 0 |
| P31. Success leaves no state | 923 | 0 |
| P32. Jobs of different names are not mixed | 109 | 0 |
| P33. `status` is true | 651 | 0 |
| P34. A client without the secret is refused | 968 | 0 |

The checker does not judge P10, P17, P18, P25 or P35 to P40: wide counts, the agreement of the results, the rules of assembly, memory, shared folders, scale and the tools.

## The breaches

All three are faults of thresh.

1. **A node that misses the end can still exit with 75, and no retry works** (P27; seeds 20102, 20474 and 20629). Its packets are dropped until about its
   `--pause-limit`, while the others succeed. It exits with 1 only if it has found most voters gone, and silence does not show that. Run again alone, it exits with 75 again.
   If all are run again, the hosts with the contigs refuse with 1, and the rest exit with 75. The contigs are right, and its message says to look at the other logs.
2. **A job of `--peers` that is killed just after publishing does not resume** (P23; all 6 added schedules that aimed at it, and 5 of the 60 with `--gone`). The publisher
   refuses its own assembly with exit 1, and the others exit with 75 at the pause limit. The contigs are right, but the saved reads stay.
   [The fix](bugs/killed-after-publishing-does-not-resume.md) covers only local jobs. The checker cannot see this, since it runs a job again only if there are no contigs.
3. **A log can go on after its error** (P20; seeds 20266, 20452, 20638 and 20855). While another job's client keeps calling, the line `a connection ended before its greeting`
   can follow the final `error:`. The reason is given and the exit code is right. That line is written only under `--log debug`.

## The adapted checker

`--peers` now needs a name, so a developer adapted the checker. **It is as strict about lost reads and wrong answers within a job, and weaker in two other ways.**

| Change | Verdict |
|---|---|
| A job that had no name is called `job`. | It is needed, and loses nothing. |
| It never adds `--use-saved-pipes` to a job that does not resume. | That is stricter. |
| Two jobs that follow each other always have different names. Half of them had none. | That is weaker, but fair, since a job without a name is refused. Two samples that are given one name can still be mixed, as three scripts below show. |
| After any fault, a successful node may leave an empty `.thresh-finished-*`. | That is weaker than "success leaves no state", and wider than the guide, which allows the file only if the job succeeds without a node. Of 706 records that were examined, 139 had one. In 45 of those every node's last run exited with 0, each after a node was cut off, paused or killed. Any other file is still a breach. |
| It knows nothing of the second copy of the results. | It need not, since it compares every OUT with the reference. It does not demand that copy, though. |
| It never gives `--gone`. | That is a gap, so the auditor added the schedules below. |

In 60 added schedules (seeds 30000 to 30059), all nodes were killed, and all but one came back, with `--gone` on one or on all of them. In some, the last one came back too, with any disk.
Five met the second breach. One more (30038) did not resume, because only the absent node had named the stream; its error asked for `--use-saved-pipes`, which the schedule did not add.
The other 54 kept every promise. No schedule gave `--gone` for a node that was running.

## The scripts

Each ran with the name that its clients need, most of them only once.

| Result | Scripts |
|---|---|
| Memory is exceeded. | `disks/long-contig-exceeds-memory`, `inputs/memory-limit-is-not-kept-while-reading`, `known/memory-exceeded-with-large-batches`, `scale/leader-exceeds-memory-with-many-nodes-and-files` |
| Something hangs. | `disks/resume-waits-for-ever-on-a-hung-disk`, `disks/node-that-hangs-in-a-lookup-is-never-left-out`, `inputs/one-writer-of-two-pipes-hangs`, `slurm/loss-of-the-batch-host-is-not-requeued` |
| Something fails that should work. | `disks/resume-fails-while-nodes-check-their-batches`, `histories/node-that-takes-no-new-connections-blocks-lookups`, `slurm/check-cannot-judge-an-evaluation` |
| The load is uneven. | `scale/one-owner-gets-several-times-the-mean` |
| **Exit 0 comes with another sample's reads, if both samples are given the same name.** Copies with a name for each hold. | `coordination/next-jobs-node-joins-the-running-job`, `known/next-jobs-node-publishes-running-job`, `files/loop-over-samples-mixes-two-without-a-job-name` |
| Two of five statements are false as first written. The guide now says less, and a copy that checks its new words holds. | `figures/small-false-statements-of-the-guide`: a circle of 800 bases is not called circular, and adapters that begin differently are not trimmed |
| Only a copy can set its case up. It keeps the verdict's conditions, and holds. | `coordination/node-of-another-job-ends-the-running-job`, `coordination/query-answers-from-two-jobs`, `slurm/requeue-returns-to-the-reads-of-a-cancelled-job` |

Among those that hold, two prove less than they seem to:

- `histories/missed-end-asks-for-a-retry-that-cannot-work` only freezes its node, which now hears of the success when it wakes. A node that is cut off meets the first breach.
- In `disks/batches-are-acknowledged-into-deleted-files`, `submit` does not report a false success, but was still waiting when the script gave up after 60 s. A later commit, `fcb2190`,
  saves deleted batches again, and was not audited.

`files/refused-local-command-strands-a-slurm-jobs-stream` and `files/srun-with-other-task-count-loses-acknowledged-reads` each failed twice to set up, since `submit` found no job
within its 8 s. They then held in five runs of five. The load is the likely cause, but that was not shown.

## A repeat, after more fixes

A second auditor, who wrote none of the code either, checked `e18e19f` with the same checker, on the new seeds 40000 to 40999. The machine was overloaded again.
**Of 1,000 schedules, 2 broke a promise, both P19. None lost an acknowledged batch or gave a wrong count or contig.** P19 was checked in 292 schedules, P3 in 540, P14 in 929,
P20 in 257 and P27 in all. Both breaches are faults of thresh.

1. **One broken link, just as a job with a stream begins, fails the job** (seed 40890, and 1 of 8 reruns of it). All three nodes had named their reads, and nodes 1 and 2 had begun
   to ingest, when the link between nodes 0 and 1 began to refuse packets. Nodes 0 and 2 paused with "most of the team may be going on elsewhere", and all three exited with 75.
   Node 0 had not begun the epoch in either record. So it was probably no witness, which leaves one of three: a cost of [the rule for absent nodes](bugs/one-empty-disk-splits-a-job.md).
   Once the link was mended, the same commands finished the job. This breach is new.
2. **[A node that takes no new connections blocks lookups](bugs/node-that-takes-no-new-connections-blocks-lookups.md)** (seed 40738). A `query` failed after 46 s. That bug is known and open.

No log went on after its error. The first audit's other two breaches did not show, but are still open, and the added schedules were not repeated.

Of the reviewers' scripts, 111 were run: all but those whose copies in `tests/known` are expected to fail. Of these, 104 hold, most of them run only once. The other seven are those
of the last three rows of the table above, with the same results:

- Three still give **exit 0 with another sample's reads if both samples have the same name**, and `figures/small-false-statements-of-the-guide` still shows as first written.
- Three cannot set their case up. All eight adapted copies hold.

In `disks/batches-are-acknowledged-into-deleted-files`, `submit` was again still waiting when the script gave up. `coordination/submit-to-a-resumed-job-dials-the-old-ports` shows
if it is started with SIGINT ignored, since its first job then never stops. Started properly, it held in five runs of five.

An attempt to break the latest fixes found one more bug: [large, edited contigs stay in another host's OUT](bugs/parts-leave-large-edited-contigs-beside-them.md), with exit 0.
