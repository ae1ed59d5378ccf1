# Hosts that are lost faster than a scatter takes keep a job from finishing its graph

**Found by.** A reviewer's script, `hosts/steady-churn-stops-all-progress`, at 6219e351.

**How it showed.** Sixteen peers of one thread assemble 8 Mb. One of the last eleven loses its power each time that a team has had two thirds of the time
of the longest phase, and a blank one replaces it. After 25 losses the job exited with 75: "no progress for 60 s".

**Cause.** There are three stretches that a team must get through in one go, and timing decides in which the job sticks. Three runs stuck in one each.

| Stretch | What a new team repeats |
|---|---|
| `pile` | [All of it](../piles.md#the-sample) |
| `scatter` to `clean` | A pass over all reads for the lost shards, before any other work on the graph |
| `anchor` to `publish` | The index, the layout and the spelling |

On a quiet machine it is the second. The first scatter takes 0.26 s, so a team gets 0.17 s. The pass for the lost shards grows with the losses:

| Losses | Most batches on one node, of 320 | Its pass |
|---|---|---|
| 0 | 20 | 0.22 s, for all shards |
| 1 | 23 | 0.14 s |
| 4 | 27 | 0.18 s |
| 11 | 51 | 0.52 s |

- A blank replacement gets only the copies that later losses make necessary. So the five hosts that were never lost end up with four fifths of the scan, and several replacements with none.
- [The notes](../default-recovery.md#at-500-mb) spare less and less. A batch takes 10 ms whole, 1.5 ms after the first loss, and 4 to 8 ms later. The likely reason is that lost shards
  are dealt to all nodes, so that each later victim holds shards of more classes.

**What was tried.** Two changes. With both, the job still gave up in the scatter, after 43 losses.

- The first guess was the third stretch. A team that had loaded the graph saved its finished sequences as a supplement, and the next team only sorted and published them, with the right bytes.
  A team that had built the graph saved nothing, so an undisturbed job had no further step.
- A node has places for notes only on its first share, and cuts every batch that it has taken over whole, in every epoch. With notes on those too, the slowest pass after 11 losses took
  0.44 s instead of 0.52, in one run each.

Neither was kept, since the simulator's fixed seed 10001799 fails with the two, and passes without them. In it, one node of a serving job was cut off
for good and succeeded alone. The paused side was stopped too, and ended with "stopped by a client", which the judge does not excuse. Neither change touches how a job is stopped, so other timing can
probably bring that about without them. Whether the judge or the job is wrong there has not been decided.

**What might mend it.** Give replacements their share of the batches, and deal lost shards so that a node holds few classes. That may not be enough, since linking, joining and cleaning
take 0.12 s of the 0.17. A second copy of each counted shard, made once a job has met a loss, would do away with the pass.

**What is mended.** A team under churn [saves the results of its tasks](../steady-churn.md), which divides all three stretches.

With that, the script [held in three of six runs on eight cores](../where-a-loss-goes.md#the-eight-scripts-of-lost-hosts). Joining, cleaning, a later pass of extension and spelling are still one stretch each.

**Fix.** All of those tries made the stretches shorter, and some stretch is always too long. But only a member's loss interrupts one, and every new team took the replacements straight back.
Now, once a job has got no further for a quarter of its pause limit, ranks that have been lost stand by until it does. They still join if it pauses, or if a stream needs them for its copies.

**Test.** `a_job_advances_though_each_team_does_only_one_long_thing` fails in all seeds without the saved tasks, and `hosts_that_keep_being_lost_sit_out_until_the_job_advances` in all 6 without the last fix.

**Cost.** Under such losses the job runs on fewer hosts.
