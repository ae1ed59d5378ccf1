# What a new team repeats

**The problem.** [Saving tasks](steady-churn.md) did not get the script of steady churn through. On six quiet cores, a team of 16 gets 0.11 s, and the job stuck in `link` for 25 teams.
One lost host of 64 also cost 1.17 times the wall time, where the aim is 1.15.

## Where the time went

These are traces of that script at 8 Mb, in milliseconds. Tracing adds about a fifth. A *stretch* is what one team must do in one go, with all that it restores first.

| Stretch | Milliseconds | Of which | Now |
|---|---|---|---|
| Shards to unitigs | 160 | 60 in 13 small steps before the first exchange of `link` | The bridges are saved by themselves, with the table's totals |
| Cleaning | 125 | 25 small steps | Unchanged |
| Up to the first extensions | 140 | 45 for the index, 35 for placements and inserts | Neither the index nor the inserts are made first |
| A later pass | 175 | The same | The extensions are saved before their paths |
| Layout to scaffolds | 175 | 25 for placements and inserts | The contigs are saved before the scaffolds |
| Publishing | 170 | 60 in which one node measures the genome | That node keeps its result |

So I was wrong to hope that the small steps of recovery were all. Nearly every stretch was too long without them.

## The changes that serve any loss

| Change | What it gains by itself |
|---|---|
| One survey finds all checkpoints, and a summary is sent only if a member lacks it | Before `link`, 2 steps in place of 9 |
| Lost copies are restored in the background | 2 to 7 ms for each supplement here, and no step |
| Survivors keep their tables of the index, and the lost ones are dealt out | 1.1 MB sent in place of 14.7, and 25 ms in place of 45. Every node still hashes all of its anchors |
| A lost node's ends are extended at proxies on all nodes | Their ids are consecutive, so one or two nodes got a whole node's recruits. This cannot show on shared cores, and was not timed by itself |

## Options that were not taken

| Option | Why not |
|---|---|
| Replaying a lost rank from its peers' messages, which would replace all saved tasks | A rank's work depends on the order of arrival, on stealing and on timing |
| Not taking replacements in | It would pass the script, whose first five hosts are never lost, and help no real job |
| Sending a new checkpoint's copies behind the next stage | Not built. The checkpoint before would have to stay until they have arrived, and a loss in that time repeats two stages |
| Restoring batches more slowly | Not built, since I could not measure on one machine whether it holds the job up |

`is_under_churn` is therefore still asked in several stages, and in two more places than before.

## What failed

- The first version closed the files for incoming copies by their version in place of their key, so most copies were refused, and the graph was lost after a few losses. All 672 tests of faults passed, since
  the contigs were right. `the_graph_is_built_once_though_most_hosts_that_saved_it_are_lost` failed in all of its seeds.
- Before I had found that, I blamed the background. A team now waits for the copies of a replacement that one more loss would destroy. That stays, since the next loss may come at once.

## The script, and single losses

But for the rows that say so, this was measured before the change was merged with the faster kernels and the passing over of slow partners. The script had six cores to itself, but a load on the others slowed those by up to a half.

| Code | Load | How each run ended |
|---|---|---|
| Before | 2 to 8 | Exit 75 after 35 losses |
| With the copies refused | About 10 once, then 130 to 150 | Exit 75 four times; once right, but only after the script's last loss, the 60th |
| After | 80 to 150 | Right after 23, 22, 20, 29 and 35 losses |
| After, merged | 15 to 80 | **Exit 75 after 49 losses**, which was not traced; right after 31 and 27 |
| After, merged | 1 at its start, 43 at its end | Right after 51 losses |

One loss among 16 processes, under that load, against a job of 3 s and 16 CPU seconds. Each is one run, so differences of a tenth mean little. **The aim of 1.1 times the CPU time is missed in half of them.**

| Lost in | sample | pile | scatter | count | join | clean | anchor | recruit | extend | extend, two | spell | publish |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| CPU time | 1.05 | 1.14 | 1.12 | 1.11 | 1.09 | 1.02 | 1.09 | 1.07 | 1.19 | 1.10 | 1.13 | 1.16 |
| Wall time without the silence | 1.03 | 1.21 | 1.11 | 1.16 | 1.13 | 1.06 | 1.14 | 1.08 | 1.17 | 1.09 | 1.15 | 1.17 |

On 64 hosts, undisturbed jobs took 32.1 and 29.2 s. With one host frozen at the start of `extend` it was 34.2 s, and with one in `clean` 34.9 s, of which 2.7 and 2.8 were silence. Without that, they are 1.08 and 1.10 times the faster run.
All had one checksum. No other moment was tried, and `pile` is still repeated whole.
