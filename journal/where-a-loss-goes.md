# Where the time of a loss goes

**The problem.** One or two lost hosts should repeat at most a tenth of the CPU time, and [half of the phases missed that](what-a-new-team-repeats.md#the-script-and-single-losses).
On 64 hosts, a loss in `publish` repeated 5.5 s of a job of 28 s, where the aim allows 4.2.

**The outcome.** `pile`, `spell` and `publish` are cheaper. **The tenth is still missed** in some runs of nearly every phase from `count` on, and most by two partners in `publish`. Steady churn holds in half of its runs.

## What is repeated

These are traces of 16 processes on eight cores, with 32 Mb. The job takes about 26 CPU seconds. Each figure is from one run, and adds up the steps that an undisturbed job lacks.

| One host is lost | Before | Now | Of which, now |
|---|---|---|---|
| Late in `pile` | 2.1 | 1.2 | 0.4 for the lost lists and the batches that moved, 0.7 to count and answer |
| Late in `join` | 2.6 | Unchanged | 0.9 to cut the lost shards again, 0.3 to count them, 1.3 to link and join |
| In the first pass of extension | 2.2 | Unchanged | 0.4 for the graph, 0.6 to place, 0.9 for two searches for recruits, 0.3 for the paths |
| Early in `spell`, without what was spelt | 1.8 | 1.2 | 0.3 for the graph, 0.5 to place, 0.3 for the layout |
| Late in `publish` | 3.4 | 2.0 | 0.4 for the graph, 0.6 to place, 0.4 for the scaffolds, 0.6 to publish |

Three things make a lost sixteenth cost more than a sixteenth.

- Unitig ids change their owners, so survivors keep nothing of joining, cleaning and the layout.
- To even out the scanning, 2 to 2.6 shares of batches change hands. Each is trimmed, cut and placed afresh.
- A small job pays for waiting. Heartbeats during the silence take about 0.25 CPU seconds, which is 4% of the job of `two-hosts-at-once`.

I had suspected checksums and decoding. Hashing is 1 to 2% of a recovery's profile, which is flat.

## The changes

| Change | What it gains by itself | What an undisturbed job pays |
|---|---|---|
| The tables of the index stay to the end, unless memory is short or there are mate pairs | Placing after a late loss takes 0.55 CPU seconds for 1.0 | Memory that it has to spare |
| Every job of several hosts saves its sorted contigs | A loss in `publish` repeats neither the layout nor the spelling: 1.0 CPU seconds | Five steps and 0.06 CPU seconds. On 64 hosts about 0.25 s, or 0.9% (calculated) |
| Survivors keep their marks, and the lists of their buckets | `pile` sends 6 MB of lists again for 107, and takes 1.2 CPU seconds for 2.0. If the first exchange was cut short only the marks serve, and it takes 1.4 | No step |
| The leader takes the foremost member's position as the team's | See below | Nothing |

The second is a trade. The lost share of the contigs exists nowhere else, so nothing that survivors remember can replace it. Saving after the scaffolds would only have moved the worst moment to just before that.

| Not taken | Why |
|---|---|
| Leaving batches with the node that knows them | About 1% of the CPU time, but on 64 hosts four nodes would scan a quarter more, which costs about 0.5 s (both calculated) |
| Keeping the lists of an exchange that was cut short | It needs a bit for each batch and bucket, and the loss would cost about as much as one a moment later |
| Saving the joins, and the requests of a later pass | They would divide two stretches in which churn sticks, as two more special cases |

## What failed

- **The job gave up while it advanced.** A trace of steady churn went from `sample` to `clean`, and ended with "no progress for 60 s". The leader took the least position of all members, and a host that died
  before its first heartbeat counted as 0. My first test of that, in the simulator, passed without the fix. `a_job_that_advances_between_faults_goes_on_though_one_member_never_reports_that` does not.
- **Damaged contigs were saved before their check.** Nothing wrong was published, but the next run found them and failed too. `joined_contigs_that_are_damaged_as_they_are_sorted_are_not_published` caught it.
  Jobs under churn had always saved in that order.
- The index was at first dropped before the search for distant pairs. Seed 15 of `any_team_gives_the_contigs_of_the_reference` then built it again whole, and the rule went.

## One and two lost hosts

The same job, with the changes. Hosts lost their power after 70% of a phase. Each figure is one run's CPU time over the mean of the undisturbed runs before and after it. All gave the same bytes.
**Those undisturbed runs took from 21 to 41 s**, since the load on the machine's other cores went from 12 to 172. So a figure may be off by a tenth or more.

| Lost in | Host 9 | Hosts 8 and 9 | Hosts 1 and 9, which are partners |
|---|---|---|---|
| `sample` | 0.85, 1.01, 1.00 | 0.93, 0.92, 1.03 | |
| `pile` | 1.06, 0.92, 0.99 | 1.01, 0.96, 0.99 | 1.07, 1.05, 1.02 |
| `scatter` | 1.05, 0.89, 0.98 | 1.06, 1.10, 0.96 | |
| `count` | 1.24, 1.10, 1.16 | 1.11, 1.04, 1.15 | |
| `join` | 1.12, 1.14, 0.99 | 1.11, 1.14, 1.13 | |
| `clean` | 1.06, 1.13, 1.01 | 1.16, 1.09, 1.02 | 1.17, 1.17, 1.10 |
| `anchor` | 1.02, 1.03, 1.09 | 1.06, 1.09, 1.15 | |
| `recruit` | 1.12, 1.10, 1.12 | 1.05, 1.14, 1.14 | |
| `extend` | 1.19, 1.07, 1.08 | 1.13, 1.15, 1.09 | 1.15, 1.09, 1.11 |
| `spell` | 0.95, 1.46, 1.14 | 1.08, 1.09, 0.94 | |
| `publish` | 0.95, 0.96, 1.10 | 0.94, 1.03, 1.12 | 1.22, 1.29, 1.28 |

Two partners take parts of every supplement with them, so the work on the pairs begins again.

## The eight scripts of lost hosts

Three were adapted, and checked independently to be as strict. `two-hosts-at-once` allows 1.1 times the CPU time, `steady-churn` is paced by the longest phase, and `replacement-at-a-new-address` loses three hosts.
All but the first two held before the changes, and twice after. These are all runs of those two, in release builds on eight cores.

| Script | Before | After |
|---|---|---|
| `two-hosts-at-once` | 1.366, 1.095, 1.101, 1.216, 1.264 | 1.088, 1.093, 1.186, 1.130, 1.202; on the last code 1.234 |
| `steady-churn` | Exit 75 after 25 losses, twice, once traced | Right after 42 (traced), exit 75 after 40 (profiled), right after 33; on the last code exit 75 after 37, right after 30, exit 75 after 33 |

The first script's spread hides any gain. In the second, a team had 0.08 to 0.16 s, of which 0.04 or more pass before it has found and loaded its checkpoints. It stuck longest in joining, in a later pass of extension and in spelling.
The machine's other cores were always busy. Three rounds of all scripts then ran at `c709326c` on 32 quiet cores. `steady-churn` ended right after 34 and 21 losses, and once had not ended when its round was cut off at 200 s.
`two-hosts-at-once` gave 1.077 and 1.195. So all eight held in one round of three.

## Fresh seeds

| Seeds | Test | Failed |
|---|---|---|
| 2,000 from 42000000 | `seeds_with_pairs_keep_every_promise` | 42001982 makes no progress in `ingest` after all nodes were restarted |
| 500 from 42002000 | `faults_while_pairs_join_the_unitigs_keep_every_promise` | 42002496 leaves out a sound host that cannot reach another |
| 100 from 42003000 | Five scenarios of churn | 42003039 of one fails its own condition that the job had piles |

None gave a wrong byte. The first two fail alike without these changes, and their causes have not been found.
