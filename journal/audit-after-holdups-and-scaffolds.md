# An audit after the new rule for leaving hosts out, and the new outputs

The auditor wrote none of the code that had changed since `8f81d83`: founding, the rule for leaving hosts out, the three stages of
the pairs with their checkpoints, and four new files of results. All seeds were fresh, and nothing was run again to make it pass.

No run gave a wrong count, a wrong byte or a false success, or lost an acknowledged batch. Two defects were mended. Some seeds of the
simulator still fail: they cost time, or end one node with an error. They are listed below.

## What is promised, and what checked it

The promises are those of the README, [the guide](../tests/edge-cases/recovery.md#when-something-fails) and [the list](../tests/promises.md).
`random`, `pairs` and `large` are [the black-box harness](../tests/README.md), which records what clients send and get back.

| Promise | Checked by |
|---|---|
| 1. An acknowledged batch is on two hosts, and outlives the loss of one. | random, large, pairs with a stream, the simulator |
| 2. Counts are exact, though batches are sent again. Other reads under a saved name are refused. | random, large, the simulator |
| 3. A lookup sees every read, and none is answered early. | random, large, the simulator |
| 4. All seven files of results are the reference's, whatever died, paused or was cut off. | all; pairs has the scaffolds, on paired gzip files of `plant` |
| 5. Too great a loss ends with an error and no contigs, and a survivable one only costs time. | random, the simulator |
| 6. Only thresh's own files are deleted, and exit 0 is true. | random sequences of commands, alone and beside a hostile user |
| The least memory that `plan` names is enough. | pairs |
| Up to half of the nodes may restart after a closing without `--use-saved-pipes`. | random, with that option taken away |
| A sound host is not left out, and a sick one is. | the simulator |

All of this ran on one machine. Separate hosts, Slurm and network filesystems were not audited.

## The runs

The first pass was on `ee1e3f3` and `e0dfa77`, and the second on `05df4b1`. The last was on `87b7945`, after the last change to the code.

| Check | First pass | Second pass | Last pass |
|---|---|---|---|
| random | 99 of 100, from seed 8820000 | 158 of 160, from 8870000 | **300 of 300**, from 9940000 |
| pairs, release build, 2 to 6 Mb | 30 of 30, from 8810000 | 56 of 60, from 8890000 | **80 of 80**, from 9950000 |
| pairs, with assertions, 2 Mb | | 40 of 40, from 8860000 | **40 of 40**, from 9930000 |
| large, on 32 nodes | | 16 of 17 at 20 Mb | **17 of 17** at 50 Mb, seed 9901 |
| The simulator's three kinds of random seeds | 1,199 of 1,200, from 8830000 | 4,499 of 4,500, from 8880000 | **8,997 of 9,000**, from 9910000 |
| Its scenarios, 40 seeds each | 1,838 of 1,840, from 8840000 | | **1,878 of 1,880**, from 9920000 |
| Sequences of commands | | | **100 of 100**, from 997000 |

In the last pass the real processes met 1,862 faults, and clients recorded 77,415 acknowledgements and 7.3 million counts. Of the 300
random schedules, 49 ended without contigs, as one that loses several disks or abandons a stream may.

Without `--use-saved-pipes`, 6 of 60 schedules were refused in the first pass and 15 of 80 in the last. In each of them most of the
running nodes had been down together after a closing, so the refusal is the documented one.

Three failures of the second pass were the auditor's own doing. `lost_gzip_reader` never saw the middle of an ingest that was too short.
In seeds 8870016 and 8870017, stopped nodes got SIGHUP when the shell that had started the harness ended. Two `sleep` processes showed that on
this machine only the stopped one gets it, which may explain [the unknown sender](review-of-shared-folders.md). Start the harness under `setsid`.

## What was mended

- **The dead stayed in the team, and prevented a founding** (random, seed 8820007). The leader's host, with three of five nodes, was lost for good, and
  five seconds later the other two were restarted. They never found a leader, since founding now takes most of the last team. The new
  leader had probed only the former one, so its two dead neighbours were still members. It now probes every member of a new
  view that it has not heard from (`4e8e77e`). A new scenario failed 12 of 12 seeds before, and passes 200 of 200. It has since run on 64 hosts as part of `973f59a`, but no leader was lost there.
  A restart before that leader's first new team still needs the lost nodes to be started again, and the harness would count that as a failure.
- **`plan` named less memory than a node accepts** (pairs, four seeds with 32 nodes). It measures the bases, while a node guesses them from the size of the
  files. It now allows for that guess (`87b7945`). The defect is older than `8f81d83`.
- `a_seed_replays_exactly` failed, since real inode numbers had entered the messages. The simulator now numbers the files itself (`05df4b1`).

## What still fails at `87b7945`

A seed ends at its first failed assertion, so the results of these jobs were not judged.

| Seeds of the simulator | What happens |
|---|---|
| 9911062, single reads | A node is paused while most voters are killed. It takes that for an end that it has missed, and exits with an error after 12 s, just as they return. `8f81d83` had no such rule, and waited for the pause limit. The error still speaks of that limit. This is the price of giving up soon after a missed end, since the node cannot tell the two apart. |
| 8830082, single reads; 9910799 and 9911881, aimed at pairs; 9920012 of `a_host_that_falls_sick_during_the_assembly_is_left_out_once` | The leader's link is lossy, and a sound host is left out for it. |
| 8880084, aimed at pairs | Three of eight hosts are slow, and a sound one is left out. |
| 8840018 of `links_that_the_job_itself_fills_cost_no_host` | On 16 hosts with about 1 Mbit/s each, the sample's phase outlasts the cost of an epoch. Five sound hosts are left out in turn, and the job has not ended after 600 s. They are blamed while nearly idle, probably as they wait for the large value of the sample's reduction, which one node sends to many. |
| 9920037 of `a_sick_host_stays_if_it_is_the_second_of_two` | Three rounds on the slow disk take more than the scenario's 60 s. With a debug log the seed passes, in 53 s. |

Seed 8840032 of `a_sick_host_is_named_and_left_out_until_it_recovers` took 10.7 s against a limit of 10 in the first pass: the sick leader lost an election, and the debts
were forgotten with its term. It passes at `87b7945`, but nothing was done about that cause.

## The tests that had been changed

| Test | Verdict |
|---|---|
| `hosts_that_are_all_slow_are_not_left_out`, `a_sick_host_stays_if_it_is_the_second_of_two` | Unchanged, but **they could no longer fail**, since their jobs are idle. They passed with the three safeguards in `holdups.rs` removed. Each now has a twin under load, and both of those fail then. |
| The named tests and the recorded ones | **They did not compare the four new files.** Now they do. The simulator's judge already did. |
| `a_sick_host_is_left_out_only_if_it_stands_out_and_the_team_is_waiting` | Removed with the probes. Its cases are in `a_sick_host_that_holds_nobody_up_stays`, the new tests of the coordinator, and the first twin above. |
| `sick_hosts.rs`, `a_sick_host_is_named_and_left_out_until_it_recovers` | They now sicken the host under load, with the same limits, seeds and demands on the result. But their thin links are 8 and 40 times as thin. That follows the size of their batches, yet it makes the host easier to find. |
| `a_majority_of_the_voters_or_of_the_nodes_is_enough` | Replaced by three tests of the new rule. One case is reversed on purpose: two of six nodes no longer found a group. |
| `two_groups_that_coexist_lose_no_batch_and_become_one` | As strict, with five old disks in place of three. The old schedule is now a scenario that demands one leader. |
| The named tests' `--use-saved-pipes` (`9783de1`, `a590ea3`) | As strict as the new contract allows: it is given only once half of the nodes have been down. |
| The recorded harness, which always gives that option | It would not notice a needless refusal. The runs without the option found none. It was left, since a later fault can make the option necessary for a node that has already started. |
| The simulator's check that no sound host is left out (`8dbfd6e`) | It is new, and excuses only hosts that were struck or have given up. A partition excuses all hosts. |

## Planted bugs in the pairs

`tests/mutants/pairs/run` plants nine, and all were caught. Seven make a total differ, so that nothing is published: lost entries of the index, recruits or spanning pairs, and a
lost batch of positions, connection, chain or scaffold. Lost notices were expected to pass unseen, but break an invariant, and the nodes panic.
**A batch that the recruiter skips is counted by no total.** That job succeeds with other contigs, and only the comparison with the reference catches it.
Those batches have been counted since this audit, and the job now fails.
