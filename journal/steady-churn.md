# Advancing while hosts keep being lost

**The problem.** Sixteen peers lose a host each time that a team has had two thirds of the longest phase, and [the job exited with 75](bugs/steady-churn-keeps-a-job-in-the-scatter.md).
Survivors did keep their work. But a team must get from one saved state to the next in one go, and what it repeats for the lost sixteenth is far more than a sixteenth:
a pass over all reads for the lost shards, or the whole index for the lost batches. The first run on a 32 Mb sample spent 6 teams in `pile`, and its last 25 between `anchor` and `publish`.

## The options

| Option | Verdict |
|---|---|
| More checkpoints in every job | The two of the graph already take 1.2 s of 44 on 64 hosts. Every job would pay for what few meet. |
| Survivors keep the lists of marks, as they keep shards | The lost buckets need the marks of all reads again. Finding and sending those is nearly half of the phase. |
| Only give replacements their share of the batches | The two partners of a lost host have no notes on its batches, so half a pass remains (calculated). |
| **Save the results of tasks, once two teams have been interrupted** | Taken. An undisturbed job, and one that loses one host, takes no further step. |

## What is saved

One mechanism, `SavedTasks`, adds supplements whose parts belong to numbered tasks, and brings each part to whichever node wants that task.

| Task | Result | What a later team is spared |
|---|---|---|
| A batch | The levels of its marks | The first two exchanges of `pile` |
| A shard | Its fragments, and what the walks need | The scatter. A lost shard goes to the member with the fewest, which is the replacement |
| A batch | Where its reads lie | Placing them, and the index unless a pass of extension is left |
| A chunk of the sorted sequences | Its records and pages | Everything before `publish` |

A team under churn also saves after each pass of extension, places its reads in three portions, and scatters without waves, since a loss drops what is held for those.
A member that holds under half a share of the batches is sent one by its partners.

## What it gains

In the simulator, a job in which each team does only one long thing now ends, in all of 66 seeds. Without the change none of 6 gets past `pile`.

**The script of real processes still fails about as often as it passes.** These are all of its runs at two thirds of the longest phase, apart from two of the new code that were cut short after 15 losses.
They shared 32 cores with a load of 40 to 200. A number is the losses after which the job ended with the right bytes. None has been run on a quiet machine.

| Sample | Before | After |
|---|---|---|
| 8 Mb | Exit 75, 42 | Exit 75, exit 75, 34 |
| 32 Mb | Exit 75, 14 | 22, 10, exit 75, 7 |
| 8 Mb, on links of 100 Mbit/s | Exit 75 | Exit 75, exit 75 |

The last figures of the first two rows were measured side by side. The jobs that failed stuck in linking, or in the first pass of extension. Before it links, a team takes about twelve small steps to find, copy and
restore its shards, which on a busy machine is over half of its time. Restoring the copies in the background, and finding all supplements in one step, are what to try next.

Two hosts of 16 that were lost in `count`, `clean`, `extend` and `spell` at 8 Mb cost 0.93, 0.99, 1.06 and 1.02 times the CPU time, each in one further epoch. At 16 Mb it was 1.50 in `extend`, which was not traced, and 1.08 in `publish`.
Each is one run, and the load alone moves that figure by a tenth or more.

## What failed, and wrong guesses

- I guessed that the scatter was the hard part, as the bug's entry says. In three runs, at 8 Mb, at 32 Mb and on links of 100 Mbit/s, the job passed it within four teams and stuck among the pairs.
- The first version saved the wrong ends after a later pass, and a team that went on from there gave other contigs. The simulator and the script missed that; `any_team_gives_the_contigs_of_the_reference`, which resumes from every pass, caught it.
- Saving is not free. Each team first restores the lost copies of what it finds, and the partners of the lost host then send about as much as linking does.
- The script's pace is taken from one undisturbed run. So it is too quick or too slow if the load changes. Pacing by the processor time of the busiest node
  is harsher, since a phase's length was the mean over the nodes: five of six runs failed. With a share for replacements one of three passed, and without it none, so that change is not shown to gain by itself.

## What a team must still do in one go

Linking and joining; cleaning; the index and one pass of extension; the layout, the spelling and the scaffolds, with the long reads; and publishing.
Tables that answer lookups, and those of `evaluate` and `count`, are too large to be saved. Most of these [have since been divided](what-a-new-team-repeats.md).

## Hosts that fall silent together

On 64 hosts the second of two was [given up 5 s after the first](sixty-four-hosts.md#with-hosts-frozen-for-good). Their time-outs end a moment apart, the first began a new epoch, and that forgot who had missed the second.
A node that is due now waits up to 1.25 s for any other that is silent too. The rule for many silent nodes became a case of that one.
Giving up the second early would be quicker, but on less evidence. Without the wait, 4 of the 12 seeds of `hosts_that_fall_silent_together_cost_one_epoch` fail, all with the leader among the lost.

## Why one loss still costs more than the aim

Nothing here makes a single loss cheaper. These are the steps of an undisturbed job of 44 s on 64 hosts that a new team repeats whole, added up; no loss was timed.

| A host is lost at the end of | What is repeated | Seconds |
|---|---|---|
| `pile` | All of it | 3.2 |
| `recruit` | The index and the recruiting, after loading the graph and placing the lost batches | Over 3.2 |

Besides, the four partners of the lost host each send about 200 MB of batches, which is 1.7 s of their links. Survivors could keep their parts of the graph and of the index only if a hash kept
its owner from team to team. Ranges of ids and of hashes both shift now.

## Fresh seeds

| Seeds | What | Failed |
|---|---|---|
| 60 from 21000000 | Each of the three scenarios in `churn.rs` | None |
| 400 from 21001000 | Random faults, faults among the pairs, and racks | None |
| 200 from 21000000 | Each of four scenarios with a lossy, thin or slow host | 10 of 800 |

None of the ten gave a wrong result. Seven passed a limit on time, by at most 4 s. Seed 21000189 rebuilt its team before it blamed the lossy host. In 21000023 a thin host was taken back and a client went unanswered for 20 s.
In 21000178 one stayed for a minute, since only it complained.

Without the rule for a host that "keeps falling silent", just the same ten fail. It stays only because seed 1312 then takes 11.05 s where 10 are allowed, so coordination is no smaller than it was.
