# Faults on real hosts

**The checker, the council and the witnesses of these runs are gone.** See [the one harness](fewer-harnesses.md), [the simpler coordination](coordination.md) and [versions of a batch](batch-versions.md).

**Problem.** On one machine a killed process closes its sockets and keeps its page cache, and every node has the same
clock and disk. Real hosts fail otherwise. Do the promises hold there?

**Method.** Each schedule ran on 12 one-core virtual machines, and `checker/run record` on a 13th that was never hit.
It streamed 120,000 reads in 376 batches from second 14 to second 34 (to 89 where a host is replaced), and looked
k-mers up throughout. A schedule has one prescribed kind of fault and two or three more that its seed draws, as it does
the victims and times. The hosts had a round trip of 12 or 30 ms added, so that the later phases last long enough to be
hit (the first run of seeds 1 to 3 had none). The verdict is `checker/run check`, given every finished OUT and the exit
codes. That excuses a failing code whose message it has not seen, so those were read too: every one was 0.

## What was found

No promise was broken. One defect cost time. **A host that came back from a power cut, or was replaced, was thrown out
again though it was well** (seeds 1, 7 and 22). The others still held idle connections to its last process, which had
closed nothing. Each learned that only by sending a copy, which broke the epoch, and from the second such complaint the
leader benched the host for ever longer. In seed 7 the job finished without it. The local tests had missed this because
both a kill and the simulator's power cut end in a closed connection.

Retrying a failed copy would have hidden real broken links for a round, and keep-alives only narrow the window. Instead
the connections for copies now end with their epoch, like the team's links. The test
`after_a_power_cut_without_being_blamed_for_its_old_connections` fails without that. All 36 schedules were then run
again, and the complaint appears in no log.

One run is void. In the first of seed 35, the power cut also killed the command that was to collect the contigs, so the
checker was given none and said FAILED. The log says that they were written, but their digest is not known.

## The schedules

The second run of each was on 590f02b with the fix, and is the one described. Numbers are ranks, and `@` gives the
second. *Power* drops unsynced writes; nobody hears a *mute* host and a *deaf* one hears nobody; a *slow disk* does 20
operations a second; *skew* sets the clock off by 90 s, an hour or 400 days; *wipe* restarts with an empty folder.
Faults last from 1 to 30 s. *Also hit* lists the phases after ingest in which the job itself noticed a loss.

| Seed | Assembly | Faults | Also hit | Published at | First run | Second |
|---|---|---|---|---|---|---|
| 1 | unitigs | power 10 @22; pause 0 @25; skew 9 @35 |  | 35 | 3bfdcd5 kept | kept |
| 2 | default | full disk 0 @16; power all @23; pause 1 @35 | join | 41 | 3bfdcd5 kept | kept |
| 3 | unitigs | cut leader 0 @16; full disk 5 @34; pause 1 @35; skew 0 @35 | publish | 39 | 3bfdcd5 kept | kept |
| 4 | default | slow disk 10 @16; pause 0 @34; skew 1 @39 |  | 45 | 3bfdcd5 kept | kept |
| 5 | unitigs | full disk 0 @18; full disk 10 @28; pause 1 @30; power 7 @37 |  | 36 | 3bfdcd5 kept | kept |
| 6 | default | pause 0 @21; pause 1 @32; cut 0,1,2,5 @36; full disk 3 @38 |  | 56 | 3bfdcd5 kept | kept |
| 7 | default | destroy and replace 9 @22; full disk 4 @30; pause 0 @46 |  | 93 | 3bfdcd5 kept | kept |
| 8 | unitigs | pause 0 @18; pause 2 @35 | join | 38 | 3bfdcd5 kept | kept |
| 9 | default | kill 5 @27; full disk 0 @29; kill 9 @34; kill 3 @35 | link, join | 38 | 3bfdcd5 kept | kept |
| 10 | unitigs | skew 9 @22; full disk 0 @29; pause 1 @36 | publish | 41 | 3bfdcd5 kept | kept |
| 11 | default | full disk 0 @26; pause 8 @36; skew 8 @39; pause 8 @42 | join | 45 | 3bfdcd5 kept | kept |
| 12 | unitigs | pause 0 @16; full disk 11 @35; pause 7 @35 | count | 41 | 3bfdcd5 kept | kept |
| 13 | unitigs | mute leader 0 @21; skew 7 @22; kill 1 @34; pause 2 @35; kill 2 @40 | count | 43 | 3bfdcd5 kept | kept |
| 14 | default | mute 6,7,8,11 @23; pause 10 @35; pause 7 @38; pause 6 @42 | join | 47 | 3bfdcd5 kept | kept |
| 15 | unitigs | slow disk leader 0 @17; pause 0 @28; full disk 9 @34; pause 8 @40 |  | 37 | 3bfdcd5 kept | kept |
| 16 | default | power all @18; full disk 9 @26; skew 11 @31 |  | 41 | 3bfdcd5 kept | kept |
| 17 | unitigs | pause 0 @32; power all @36; skew 3 @39 |  | 42 | 3bfdcd5 kept | kept |
| 18 | default | full disk 6 @31; deaf leader 0 @38 | clean | 47 | 3bfdcd5 kept | kept |
| 19 | default | skew 0 @19; kill 9 @35; skew 8 @35 | join | 39 | 14c73e5 kept | kept |
| 20 | unitigs | full disk 0 @18; skew 9 @24; pause 6 @35; kill 10 @39 | join, publish | 39 | 14c73e5 kept | kept |
| 21 | default | wipe 5 @24; pause 0 @28 |  | 38 | 14c73e5 kept | kept |
| 22 | unitigs | destroy and replace leader 0 @21; pause 1 @94 |  | 91 | 14c73e5 kept | kept |
| 23 | default | pause 0 @19; kill 8 @35; kill 10 @38 | count, clean | 45 | 14c73e5 kept | kept |
| 24 | unitigs | skew 6 @16; destroy 7 @36; pause 0 @40 | count | 37 | 14c73e5 kept | kept |
| 25 | unitigs | full disk 3 @17; kill 8 @28; power all @34 |  | 39 | 3bfdcd5 kept | kept |
| 26 | default | skew 7 @21; cut 2,3,8,9,10,11 @30; pause 1 @34; pause 2 @42 |  | 46 | 3bfdcd5 kept | kept |
| 27 | unitigs | pause 0 @17; full disk 1 @34; power 11 @34; full disk 1 @35 |  | 35 | 3bfdcd5 kept | kept |
| 28 | default | skew 3 @22; cut leader 0 @35; pause 6 @41 | count, join | 49 | 3bfdcd5 kept | kept |
| 29 | unitigs | full disk 0 @16; skew 11 @20; skew 1 @26; slow disk 10 @39 |  | 36 | 3bfdcd5 kept | kept |
| 30 | default | kill 10 @35; power leader 0 @36; pause 1 @38 | join | 51 | 3bfdcd5 kept | kept |
| 31 | default | deaf leader 0 @19; pause 7 @24; pause 2 @35 |  | 41 | 14c73e5 kept | kept |
| 32 | unitigs | power all @19; full disk 8 @34; full disk 5 @34; pause 1 @35 |  | 38 | 14c73e5 kept | kept |
| 33 | default | kill 0 @20; kill 1 @20; power 0 @23; full disk 11 @28; pause 2 @28 |  | 40 | 14c73e5 kept | kept |
| 34 | unitigs | kill 0 @35; deaf 6 @36; pause 1 @39 | join | 44 | 14c73e5 kept | kept |
| 35 | default | pause 0 @24; power all @35; full disk 7 @39 | clean | 52 | 14c73e5 void | kept |
| 36 | unitigs | mute leader 0 @34; skew 11 @34; full disk 3 @39 |  | 39 | 14c73e5 kept | kept |

The second runs hold 13,537 acknowledgements and 3.7 million looked-up k-mers.

## Losing too much

**Both holders of a streamed batch**, after its stream had closed: wiped in seeds 101, 103 and 105, and destroyed in 102,
all on the fixed build. Each job paused, and after its limit of 30 s every node that was left exited 1 with "batches 0 of
stream `a` are on no live node". There were no contigs, and `check --expect fail` agreed.

**The only copy of unsaved files** (14c73e5). Each of 12 hosts brought its own 1.6 Gbases, and one was destroyed 2 s into
ingest. The others saved their own files, and then paused, naming both lost files and the missing batches of each. An
empty replacement was given the files 163 s later, and the job ended 21 s after that with the undisturbed run's
checksum. A first attempt came too late: the victim's files were saved already, and the job finished without it.

## What one lost host costs

12 two-core hosts with 1.6 Gbases each, `--unitigs -k 31 --min-count 2 --parts`, from a cold page cache, one run each.
The host was destroyed after `thresh status` had said that the input was saved. All runs have the checksum d9ae2e85.

| Run in `bench/results` | Destroyed | Commit | Seconds | Bar: 1.5 times + 5 s |
|---|---|---|---|---|
| `undisturbed-012-a` | | 3bfdcd5 | 28.5 | |
| `lost-012-leader` | the leader, in count, at 22 s | 3bfdcd5 | 33.3 | 47.7 |
| `lost-012-join` | another, in join, at 28 s | 3bfdcd5 | 35.9 | 47.7 |
| `undisturbed-012-b` | | 590f02b, fixed | 27.6 | |
| `lost-012-scatter` | another, in scatter, at 15 s | 590f02b, fixed | 31.6 | 46.5 |

Of each loss, 2.5 s is the silence that it takes to give a host up. The machines' traffic goes through tunnels that use
their cores, and their processors differ in speed by up to a factor of 2.

## What this does not show

- The streamed jobs are small. The slow disks never held one up enough to be left out, and a few faults came after the
  contigs were published, while the job was serving lookups.
- From afar the checker cannot tell which hosts ran when a batch was acknowledged. Promise 1 is tested here by its
  consequence: closed streams are never offered again, and the contigs must still be right.
- No full disk struck the host that was writing the contigs. That ends the job, loudly, by design.

## Again on bc2e77d, after charters and witnesses

Someone who wrote none of the code repeated the check on 12 two-core hosts with a 16 ms round trip. Several jobs of 5 to
12 nodes ran at once, so one fault met them in different phases. Each streamed 40,000 reads in 252 batches, while
another client offered other reads under acknowledged names. Jobs that had to finish also drew one or two kills or
pauses of their own. *Fixed* is e1dd7b2 with the change that landed as 1f0b09e.

**One defect: after a power cut, a finished OUT had an empty `run.json`.** The reports were written but never synced,
and a finished job does not write them again. That struck 39 of the first 66 jobs, whose contigs and spectrum were
right, but whose totals could not be checked. They are synced now, and the same seeds and faults left none empty. No
local test would catch its return, since only state folders lose unsynced writes there.

| Seeds | Build | Faults of hosts | Outcome |
|---|---|---|---|
| 101-166 | bc2e77d | 26 drawn at random | 66 right, 39 with that defect |
| 201-214 | bc2e77d | one destroyed, and replaced by an empty one | 14 right |
| 101-166 | fixed | the same 26 | 66 right |
| 401-456 | fixed | 12 chosen by hand, some overlapping; five cut all power | 56 right, of which 2 met no fault |
| 301-310 | fixed | two destroyed at once, and replaced | 4 failed loudly, 6 void |
| 501-510 | fixed | two destroyed at once | 10 failed loudly |

In those last ten, all 100 surviving nodes exited 1 and named the lost batches, and every OUT was empty. The 202 jobs
that had to finish met these faults; in brackets, how many were hit on their leader's host.

| Power, one | Power, all | Replaced | Paused | Cut off | Halved | Mute | Deaf | Slow disk |
|---|---|---|---|---|---|---|---|---|
| 52 (16) | 59 | 18 (6) | 34 (9) | 25 (3) | 36 | 28 (10) | 39 (10) | 31 (3) |

None of the five promises was broken, in 105,117 acknowledgements, 3.7 million looked-up k-mers and 2,027 refused
forgeries. Nine nodes of finished jobs exited 1: one missed the end, and eight came back to a finished OUT. Five jobs
published on two hosts, the same bytes on each.

**The void runs.** The forger sent the true start of an open stream before its forgery, and a batch that is sent again
is copied again, to the next partner. So in five of seeds 301 to 310 the two hosts took no batch's last copy: the
contigs were right, and the checker, told to expect a failure, said FAILED. The sixth was paused and had named its lost
batch, but the pause began afresh when the second empty host joined, and the client stopped the job first. Such extra
copies also make seeds below 400 a weaker test of promise 1. From 401 on, only closed streams were forged, and no true
reads were sent with them.

Full disks and skewed clocks were not repeated. Jobs shared disks, where one's sync also saves another's renames.
