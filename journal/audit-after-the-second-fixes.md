# The promises, checked again after the second batch of fixes

An independent tester ran the checker on a release build of `c46296fe`, with 1,000 fresh seeds from 200000. Two of its excuses were narrowed first.
Under Slurm, P13 and P31 are now judged unless the whole allocation was killed, and a paused node no longer excuses the other nodes of its host.
Neither change brought a breach, and the checker still caught all 26 doctored records.

Of the 1,000 schedules, 997 ran and 18 broke a promise. **None lost data, or gave wrong contigs or counts.** An earlier run of the same checker,
on `20a8f7db`, had 1,853 schedules with 38 breaches (P19 13, P23 2, P27 5, P31 14, P22 4), none of lost data or a wrong answer.

| Promise | Schedules | What happened |
|---|---|---|
| P38 | 8 of the 14 that judge it | The completeness of `evaluate` was up to 2.7 points above Merqury's. That is new and deliberate, since errors of very deep k-mers are no longer solid, but the README still promised Merqury's figure. |
| P31 | 5 of the 28 with a full disk | A node that was restarted on a full disk exited with 0 and left its folder. It warns of that. |
| P19, P20, P27 | 3 | The machine ran out of process ids. Nodes that could start no thread panicked and exited with 101, as they also do under `ulimit -u`. |
| P19 | 1 | After a firewall had forgotten all connections, a node with a pipe gave up at a pause limit of 20 s. The same command resumed the job. Seed 200495 did so in 2 of 5 runs, and in none of 4 with a limit of 120 s. |
| P20, P27 | 1 | In seed 200777 a node got a SIGKILL that the checker had not sent, and the others finished. Its sender is unknown. thresh has no code that kills a peer, and four more runs held. |

The three schedules that did not run fell in the same shortage of process ids. They and the three with panics held when they were run again, which is not counted above.

The reviewers' 124 scripts were run too. Of those, 113 hold unchanged, given the right job name. Seven hold as adapted copies, which nobody else has checked:
three need a name for each sample, two a name for their client, and one follows a new refusal. The seventh, `loss-of-the-batch-host-is-not-requeued`, showed in 3 of 19 runs,
probably because the dying `srun` could still cancel its steps. It held in 16 of 16 once children were killed before their parents.
`small-false-statements-of-the-guide` still tests two sentences that the guide has since corrected. Three scripts show a broken promise:

- `long-contig-exceeds-memory` (P25) is a known issue.
- `leader-exceeds-memory-with-many-nodes-and-files` (P25) showed in 2 of 7 runs, on a busy machine, with 109M and 196M of 95M. The cause was not found.
- `loss-of-first-of-two-hosts-fails-job` (P13, P19) shows again, since a job with `--serve` now waits for the first of two hosts. The guide says so, but the known issues did not.

All other promises were kept. P10 was checked apart, by one count beyond 2^32, and not for ids. P18, P35 to P37, P39 and P40 were checked only in part:
the schedules have at most 64 nodes and tiny genomes, and no release was tried. They do not reach racks, a replaced node that lives on, or several full disks at once.

## What came of it

The change to `evaluate` [was undone](bugs/evaluate-counts-errors-that-are-as-deep-as-the-genome.md), so its completeness is Merqury's again. The second of two hosts now
publishes alone, and holds back only lookups, which [it cannot answer safely](bugs/host-that-missed-the-stop-serves-on-alone.md). These are open:
[the full disk](bugs/node-that-restarts-on-a-full-disk-leaves-its-folder.md), [the threads](bugs/no-more-threads-is-a-panic.md),
[the firewall](bugs/pipe-gives-up-after-a-firewall-forgets-all-connections.md) and [the memory](bugs/leader-still-exceeds-memory-now-and-then.md).

## Once more, after the last fixes but one

An independent tester ran the checker again, with its judge unchanged, on a build of `b6df1dff` with overflow checks and 500 fresh seeds from 300000.
All 500 schedules ran, and three broke a promise. None lost data or gave a wrong answer, and all three are known issues.
In two (seeds 300147 and 300227), a node that was restarted on a full disk succeeded and left its folder, which breaks P31.
In one (seed 300087), nodes that were cut off until their job had succeeded exited with 75, though a retry could not resume it, which breaks P27.
P38 now held in all six schedules that judge it, and P10 was not checked. Of the reviewers' 86 scripts on reads, data and identity, not counting those on scale,
72 were run once each, and all of them held, four as adapted copies that give each sample or client a job name. There was no time for the other 14, which are all on identity.
