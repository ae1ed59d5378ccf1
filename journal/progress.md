# One figure for the whole job

## The problem

In the first run of 16 Gb on 240 hosts, the log said "77 s left" 17 s before a phase ended, gave no figure for 20 s of cleaning, and
said only "start" at each new epoch. Its time was that of one phase, from the units done since the phase began. But anchoring
builds its index before it counts a unit, and cleaning and extending count none.

## The options

| Option | Why, or why not |
|---|---|
| A rate over the last few seconds | Cures the 77 s, but says nothing of the job, nor of a phase without units |
| Units for every step of every phase | The steps of cleaning are very unequal, so they would need weights too, and every stage would have to keep its count true |
| **A usual share of the time for each phase, scaled by the phases that are over** | One table, in the client. Nodes only add which rounds there will be |

Only the last was built. The shares are rounded means of runs of `plant` on 8, 64 and 240 hosts and on one. Within a phase, the
figure is the mean of its units and of the clock, or the clock alone, which stops at nine tenths of the phase.

## What it gives

A release build with two or three threads, on a busy machine, at 20 Mb. The truth is the time that the run then took.

| Run | Seconds | Greatest error of the percentage | Said, and true, at the first forecast | At the start of extending, or of the last round |
|---|---|---|---|---|
| `plant` | 15.8 | 8 points | 12 s, 8.1 s | 3 s, 4.0 s |
| `wheat` as single reads, in three rounds | 15.8 | 10 points | 16 s, 9.2 s | 5 s, 3.9 s |
| `wheat`, with one of three nodes killed in the scatter | 12.8 | 20 points | 6 s, 3.7 s | 3 s, 1.9 s |

It has not been watched on separate hosts. A test plays the phases of the 16 Gb run, but that run is among those that gave the shares.

## What went wrong

The first forecast came during the scatter, and was two to four times too long. It now waits for most of the counting. The time of a
phase that a fault had interrupted was taken for the job's pace, and "50 s left" stood 13 s before the end; such a phase is no longer timed.
In the tests' build the scatter takes twice its usual share, and forecasts are still about twice too long. So the shares need to be
measured again whenever a phase gets much faster.

## The test's tolerance

When that test was first written it failed, and its bound on the time left was widened to a tenth of the whole job or half of what is left,
whichever is more. That was before its first commit (`53f7766`), so the earlier bound is not on record. The test passes without the second term, which is gone.
The first has to stay. A bound relative to what is left cannot hold at the end: extending counts no units, so when it is quicker than usual,
the forecast is 7 s too long until it ends, even with 6 s left.

The shares were then set anew from twelve runs on 64 hosts, after the pairs had become faster. Replayed, the greatest error of a run fell from 20% of the whole job
to 15% in the median, and from 35% to 33% at worst. That of the older run of 16 Gb rose from 7.8% to 9.7%. The worst run wrote one file, which took a third of its time.

## After the phases had become faster

At `d6e08db`, cleaning, anchoring and recruiting together took a fifth of a job, where the shares allowed a third. A run of 26 s on 64 hosts
said "58% done" after 68% of its time, and "18 s left" with 11 s to go. The shares are now near the mean of three kinds of run of `plant`: on 64 hosts, on 240,
and on one machine. Counting has 12% where that mean is 13.5%, because it takes 8% on separate hosts and 23% on one machine. The first forecast now waits for 30% of
the job and not for 20%, which the scatter alone would fill; that halved the worst error on 64 hosts.

The table replays the recorded times of the phases through a model of the forecast, with units done at an even rate. It gives each run's greatest error. The first
three rows gave the shares, and the last two did not. The new shares have not been watched in a running job.

| Runs | The percentage, in points: before | Now | The time left, in % of the whole job: before | Now |
|---|---|---|---|---|
| Six on 64 hosts | 10 to 20 | 3 to 9 | 19 to 44 | 3 to 11 |
| 16 Gb on 240 hosts (`plant-240-traced.json`) | 8 | 6 | 28 | 9 |
| One machine, 500 Mb | 18 | 7 | 41 | 15 |
| The same at 100 Mb, and at 500 Mb on 1,000 nodes | 16, 9 | 8, 9 | 36, 23 | 10, 11 |
| `wheat` at 500 Mb, which has less to clean and extend | 22 | 11 | 48 | 22 |

The test played the 145 s run of `8f81d83`, whose proportions no present job has: it would now be off by 17 points and by a quarter of the job. So it plays the traced run instead,
with the same bounds on both errors.
