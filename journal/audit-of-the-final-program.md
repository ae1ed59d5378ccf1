# An independent check of the final program

Survivors now go on though dead peers return, and keep their part of the piles. Every job of several hosts saves its contigs before the scaffolds. This check is by a model that wrote none of that.
It compared the brief and the manual with the list of promises, and added [P76 and P77](../tests/numbered-promises.md).

**No acknowledged read was lost, and no fault changed a byte of a result. P43, P44 and P45 are broken.**
The figures are of `c709326c` unless another commit is named. All hosts were on one machine, with their disks in memory and up to nine runnable threads for each core.

## Schedules of faults

The checker records what clients send and get back while nodes fail, and judges that record. It was adapted again from that of `4f0f696`, with [the same new families](audit-of-tables-and-churn.md#schedules-of-faults) and three more.
In those, a host dies as the first team begins, a peer returns as two others die, or the next sample is started beside a survivor. The self-test doctors sound records in 34 ways, and the judge catches each.
The judge lets a small `record.json` and its empty mark stay if a node was missing or had a full disk. Nobody else has checked that.

| Commit | Seeds | One name | Other breaches |
|---|---|---|---|
| `19942741` | 500 from 1400000 | 5 | 1400355 and 1400461 are find 1 |
| `ace5cad9` | 60 with a returning peer from 1400500, and 90 beside a survivor from 1400600 | | None |
| Nearly the final code, with overflow checks | 50 beside a survivor from 1400700, and 162 from 1400800 | 0 | None |
| `c709326c` | 80 beside a survivor from 1401000 | | None |
| `c709326c` | 1,000 from 1402000 | 8 | 1402311 is find 3. 1402306 and 1402630 are find 4 |

The last row had 2,103 killed nodes, 343 cuts, 429 paused nodes, 86 SIGTERMs, 691 empty, old or damaged disks, 27,208 acknowledged batches and 3,130 answered lookups.
Of its jobs, 105 made tables and 54 matrices. 204 read BAM or CRAM, and 107 had long reads.

**One name.** In each, host 0 names no reads, and runs the next sample's command under the last one's name. [Nothing can tell that apart](audit-of-the-record.md#schedules-of-faults).

Another 159 schedules served to debug the checker. Beside its own mistakes, they showed one such breach and find 1.

## Histories of churn

These have 5 to 11 peers with uneven memory, and up to 2.5 Mb, some with long reads or mate pairs. Up to three neighbours at a time are killed, frozen or asked to leave, and return with their own disks, empty ones or torn checkpoints.
Most jobs are also killed whole, and resumed on another number of hosts, often with other options. Every file must be the reference's.

| Commit | Histories | Result |
|---|---|---|
| `19942741` | 18 | Four met find 1 or 2. In one, the probe restarted nodes with `--force`, and they stayed out as the manual says |
| `ace5cad9` | 120 | Six met find 2 |
| Nearly the final code, with overflow checks | 47, of which 35 aimed at `pile` or at the last phases | All right |
| `c709326c` | 80, of which 40 were aimed so | All right, after 567 faults |

## Finds

| | History | Result | Now |
|---|---|---|---|
| 1 | A peer returns as two others die | Exit 75, as [last time](audit-of-the-unchecked-promises.md#faults) | Mended in `ace5cad9` |
| 2 | Returning peers outnumber the survivors, and one stays away | Exit 75 | Mended in `c2a4b4df` |
| 3 | The only survivor had been left out of the team | Exit 75, which breaks P43. The same commands resume | [Open](bugs/last-survivor-that-was-left-out-fails.md) |
| 4 | A task of `srun` starts as the job ends | The result is right, but that task exits with 1 or 75, which breaks P45 | [Open](bugs/task-that-starts-as-the-job-ends-fails.md) |

The first two fixes loosen a rule that guards P26. But no command for the next sample succeeded with the last one's contigs beside a survivor, even if only the middle of a file had changed.

## The scripts of lost hosts

Three were adapted, and are as strict. On `4f0f696`, each shows its fault and passes its control.

| Script | Result on 12 cores |
|---|---|
| Steady churn | Right after 24 and 31 losses. **Exit 75 after 40** in the third run, when the machine was quietest |
| Two hosts at once | **1.13, 1.27 and 1.19 times the CPU time,** where P44 allows 1.1 |
| The other six, once each | Hold. That of two hosts with local files [no longer loses a batch](audit-of-the-unchecked-promises.md#the-scripts-of-lost-hosts), so it shows little |

These are the project's own tests of those cases. None bounds the CPU time of a loss.

| Case | Test |
|---|---|
| Late tasks | `a_task_that_starts_late_joins_the_team` |
| The first rack | `an_open_stream_outlives_the_first_rack` |
| A peer that never comes | `a_new_job_begins_without_a_node_that_is_gone_if_all_name_the_same_files` |
| A new address | `replacements_at_new_addresses_end_a_pause` |
| Resuming on other hosts | `a_job_of_files_resumes_on_more_fewer_or_other_hosts` |
| Steady churn | `a_job_advances_though_each_team_does_only_one_long_thing`, in the simulator only. Its losses are paced by work, not by time |
| Two hosts at once | `no_two_hosts_take_the_graph_with_them` |
| Two hosts with local files | `three_copies_outlive_two_holders_of_a_batch_and_then_two_more` |
| Slurm's topology | `acknowledged_reads_outlive_a_switch_of_slurms_topology`, which sets Slurm's variables itself |
| SIGTERM | `nodes_that_are_terminated_together_hand_over_both_copies` |
| The message of a pause | `a_pause_is_explained_in_three_lines` |
| The simulator | `seeds_with_racks_and_changing_hosts_keep_every_promise` draws racks, departures and new addresses. Late tasks and other numbers of hosts are only in seeded scenarios: `late_tasks_join_at_once` and `a_job_resumes_on_any_number_of_hosts` |

## Other promises

| Promise | What was run | Verdict |
|---|---|---|
| P40 | The release in a root with only glibc 2.17: locally, with `--peers`, with `srun`'s variables, and on an emulated processor with only SSE2. Two commands of the benchmarks gave their scores | Kept. No old kernel was tried, and no time was repeated |
| P72 | The example script under a real Slurm: another sample, a cut file, killed tasks, SIGTERM, a host that is down, and three failures in a row | Kept |
| P74 | Mate pairs, Hi-C, mate pairs of another genome, and only 12 pairs. Each has a twin with the same reads, paired at random | Kept. The contigs equal the twin's, and only the first library makes joins. The others draw a warning |
| P76, P77 | Eleven runs each of five peers. In ten, one is killed in `spell` or `publish` | Kept |
| P17, P24, P25, P38, P52, P55, P61 to P64, P66, P69 to P71, P73 | One to six cases each, on one seed | No breach. P25 has [known issues](../docs/known-issues.md) |

In one earlier run of P76, no node succeeded. The probe could read the last run's log, and so kill a node before it had joined. That is the likely cause, but the logs were not kept.

## Tests that were changed since `19942741`

No fault test has another time limit, timing, workload or seed.

| Change | Verdict |
|---|---|
| Two tests of an unreadable file allow at most two new epochs, or one, where they demanded exactly two | As strict. Only the upper bound guards the promise, and now no other node may be left out |
| Two seeds of the simulator must now pass, and one fresh seed is expected to fail | Stricter |
| The expected failure of find 2 became a scenario of the simulator | The old script passes too |

## Not checked

P58 and P75 need separate hosts. P10, P18, P35 to P37, P39, P50, P56 and P65 were [checked before](audit-of-the-unchecked-promises.md), and not again, but for `kmc_tools`.
For P67 and P68, only the project's own test was run. Nor were real racks, NFS or syncs tried.
