# What is left of the tail

**The problem.** [The full job](third-stages-on-240-hosts.md) takes 0.75 of the time of `a0476b4d`, where 0.6 is asked for. Three larger designs had not been sized up on this build.
Two small changes came of doing so. **Neither has run on real hosts,** so the figures of the full job are still those of `57b78038`.

## Each figure, and what stands in its way

| Figure | Asked | Now | The obstacle |
|---|---|---|---|
| The full job, over the release | 0.6, or 55 to 61 s | 0.75, or 77 s | Nine tenths of the hosts need 44 s, and the barriers 6. All designs below, with their costs, would leave 65 to 69 |
| Its tail | 15 s | 26 | 8 s are in ingest, six of them for one host's copies, and 7 are in 92 small steps. The other 11 are in large steps, whose input only the slow host has or has just received |
| Its steps | 170 | 154 | Met |
| Unsteady hosts, over the release | 0.65 | 0.81, 0.88, 0.83 | That is 14.0 to 14.3 s, and the ideal is 13.8 to 14.2. So it needs no tail at all, or less CPU time |
| The same, over the ideal | 1.25 | 1.24, 1.34, 1.32 | About 1.1 s are too much. A guess of k takes 0.5 s, and 1.2 more if it is wrong. The steps from linking on take 9.3 s for an ideal 6.8, since most cannot move their work |
| The moving straggler, over the ideal | 1.6 | 2.02, 2.09, 2.04 | From linking on it takes 53 s for a calm 20, since most of those steps go at the pace of the slowest owner. With no loss at all before that, the ratio would still be 1.7 |
| One calm machine, over the release | 1 | 0.87, 0.91, 0.89 | Met |
| Bytes a base on 32 hosts at 40x | 1.3 | 1.72, and 1.52 with `--regroup` | [Packing](ledger-of-a-host.md) could save 0.16 more. The rest needs [the hop to be the second copy](regrouping-reads.md), which is a new format of saved reads |

The straggler ran on a crowded machine, without link-time optimization. Beside it an optimized build from before the two changes gave 1.81, 2.07 and 2.16, so they make no difference that shows.
**The [earlier 1.58](known-waits.md#on-one-machine) did not recur.** It rested on one run, and a crowded calm run lowers the ratio.

The bytes are those on the loopback for `plant` at 30 Mb, with seed 7601. Regrouping takes the scatter from 0.56 to 0.18, but its hop takes the piles from 0.11 to 0.29.

The unsteady hosts are [as before](dealing-by-presence.md#what-was-measured), with seeds 1 to 3, and one calm and one unsteady run of each build for each seed. The calm machine has 32 cores and `plant` at 250 Mb from gzip, with seed 7511.
Both builds had link-time optimization, and ran in turn. The new one is `e237d1ee` with the two changes. The machine was disturbed in the first round, which flatters both of its ratios to the ideal.

| Seconds | `a0476b4d` | Now |
|---|---|---|
| 32 calm hosts | 17.3, 12.1, 12.2 | 15.3, 12.1, 11.7 |
| 32 unsteady hosts | 27.7, 21.5, 22.0 | 22.3, 19.0, 18.2 |
| Over the ideal | 1.37, 1.52, 1.53 | 1.24, 1.34, 1.32 |
| One calm machine | 12.1, 10.8, 10.5 | 10.6, 9.8, 9.3 |

The times of the phases are the means of five draws for `e237d1ee`, with seed 7501 and no link-time optimization. Those took 1.11 to 1.30 times the ideal, and all guessed k right.

## The steps of the full job

| Seconds of `waits-240` | Steps | Taken | Half done | 90% | Tail |
|---|---|---|---|---|---|
| Ingest | 15 | 21.9 | 10.1 | 13.0 | 8.1 |
| The others up to counting | 12 | 17.7 | 12.4 | 13.9 | 3.3 |
| Small steps of joining, cleaning, extending and spelling | 92 | 13.1 | 1.8 | 4.0 | 6.8 |
| The large ones | 17 | 9.9 | 4.2 | 5.6 | 3.5 |
| Linking, indexing, placing, recruiting and publishing | 18 | 13.4 | 6.2 | 7.8 | 4.3 |

## The designs, modelled

`bench/run designs` gives these gains, each by itself, for `waits-240`, `waits-240-regrouped` and `many-240`. A run keeps only three points of each step, so they are rough. **None of these was built.**

| Design | Seconds, at no cost | With its cost | The cost |
|---|---|---|---|
| Two hosts do each small step, and the first answer counts | 3.5, 4.1, 3.9 | 0.2, 0.1, 0.0 | The second needs the state, so the 17 large steps are delivered twice. If it works on them too, the design loses 0.1 to 0.7 s |
| Neighbours lie on one host, and 76 rounds become tasks | 7.6, 8.9, 8.6 | 2.0, 3.1, 3.8 | Finding the neighbours takes rounds, as labelling the chains does, and then they move. That is charged once for cleaning and once for extending |
| Only steady hosts relay and reduce | 6.6, 7.4, 7.1 | 2.1, 3.4, 3.0 | A host must be known to be slow. Only 32 to 46% of the stolen hosts that were last had been so in the ten steps before |
| The job goes on while the last copies of batches travel | 7.0, 6.6, 3.6 | The same, at most | A host with files of its own could then be lost after ingest, and take reads with it |

- **Two hosts.** In the two runs that were [traced host by host](tail-of-the-full-job.md), the short steps add up to 4.7 s at the 90th percentile, 17 and 19 at the last host, and 7.5 and 7.7 at the faster host of the slowest pair. So pairs keep 22% of the tail, and the model uses that.
- **Neighbours.** Even the second figure assumes that no edge leaves a host. Repeats connect most of a graph, and a round with one such edge still needs its barrier. It would replace the placement of every step after linking.
- **Relays.** Both figures are upper bounds, since they blame relays for every late start. A relay that stalls is a sender of the next step too. [The model that follows single hosts](cheap-small-steps.md#steady-heads-and-relays-modelled-and-not-built) gave 0.2 to 0.3 s.
- **Going on.** It is the greatest gain, but it breaks the promise that a loss after ingest costs only time. To keep that, the job would have to count as reading until the last copy has arrived, whatever stage it is in. On other hosts (`spells-240-*`) the wait was 0.1 s.

## The slowest reader was not parsing

I had been taking the step of 7 s for the parsing of a file that no other host has. But the step before it ends only once all files are parsed. The team sent 290 to 750 MB during this one, and a reader's queue of copies holds 200.
In all four runs on those hosts it waited for node 207, for 3.6 to 7.0 s. That host sent its copies to four partners at 30 to 36 MB/s, and its recruits to all at 100 to 140.

So the limit seems to lie on each pair of hosts. More partners would lift it, but two hosts that are lost together would then share a batch more often. More connections would probably not, since those of a pair share one tunnel.

## What was built

**The early scatter goes on while a reader is very late** (`b69bbf7e`). It had stopped for good at 45%, since [more had lost on 96 hosts](known-waits.md#on-96-real-hosts). On 240 the team then stood idle for 9 s.
`8f286a96`, which has no such limit, took 6.5 s for the scatter and counting on the same hosts, against 11.2 and 10.0. Its ingest and piles took 1.1 s more.
A host now pauses at 45% for as long as that has taken, and then goes on. A late reader counts as such until its copies have arrived. Where the last readers are less late than that, nothing more is sent, and no forecast is needed.

**One member guesses k** (`acfca275`). Every member had made the same choice, which takes 0.1 s. A late reader has only part of a core for it, so all waited half a second, and the reader lost that time too.

Both were timed in turn with `e237d1ee`, and all runs of a sample gave the same contigs. Hosts of one thread have no limit of 45%, so the first three rows show the guess alone. They are three further draws of unsteady hosts, with seed 7511.
The others are `bench/thin-pairs` for `plant` at 500 Mb on 16 hosts of two cores, with 128 Mbit/s. The copies then take as many times the usual reading as on node 207. The guess falls into that wait, so those rows show the longer scatter alone.

| Seconds | Before | Now |
|---|---|---|
| Unsteady hosts: choosing k and the plan | 0.56, 0.66, 0.68 | 0.14, 0.19, 0.16 |
| Up to the end of counting | 11.3, 10.7, 10.3 | 10.9, 9.8, 9.3 |
| The job | 20.6, 19.6, 19.0 | 20.2, 19.3, 17.8 |
| Late copies: ingest | 10.3, 10.3, 10.3 | 10.2, 10.2, 10.3 |
| Scatter and count | 5.3, 5.0, 4.6 | 4.1, 3.8, 3.9 |
| Up to the end of counting | 18.2, 18.0, 17.5 | 16.4, 16.1, 16.2 |
| The job | 33.7, 30.4, 29.6 | 31.5, 30.6, 29.1 |

So the guess gains 0.5 s, and the longer scatter 1.3 to 1.9 s up to counting. **The whole job with late copies shows less.** Its last two runs of the old build each recorded a fault, which was not looked into. If that was the slow host being left out, it spared their later stages.
For the full job on those 240 hosts I expect 2 to 3 s, and nothing on hosts without such a reader. The tail itself gets no shorter.

**The simulator had hardly tried an early scatter on nodes of several threads,** since its late readers have compressed files, which need one. None of the 120 usual seeds passed the pause. A new campaign gives them plain files, and 189 members pass it in 40 seeds. Both campaigns kept every promise for 400 fresh seeds.

## What did not work

**A better guess of k.** It was wrong in all six of those unsteady runs, which then spent 1.7 to 2.4 s on the scatter for the 0.5 to 1.1 of five draws with a right guess. I suspected a bias of the extrapolation, and found none to speak of.
For six seeds of `plant` at 4 Mb, with either of two fifths left out, the depth that decides k was foreseen within -0.1 to +0.2 of 12, and k was right all twelve times.
But that depth was 11.9 to 12.3, and k changes between 12.1 and 12.2. A sample on such a border is guessed wrong whatever the formula, and the rule for k cannot change without the contigs.

**Keeping the windows of the guess** for the exact sample was not built. It would gain at most the 0.2 s of that pass, and the two draw different centres unless the foreseen size is exact.
