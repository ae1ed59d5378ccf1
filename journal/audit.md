# An independent audit of the promises

**The council, its ledger and the witnesses that this entry speaks of are gone.** See
[the simpler coordination](coordination.md) and [versions of a batch](batch-versions.md).

**Problem.** The fault tests, the simulator and the checker all passed, on at most 12 nodes and tiny inputs, and nearly
always on one job in clean folders. The auditor wrote none of the code. The promises are listed in
[promises.md](../tests/promises.md), with their tests and their gaps.

**Method.** Two lines of attack. `checker/audit` runs 14 seeded scenarios on 64 nodes and 100 Mb at 40x, records
acknowledgements, lookups and every `contigs.fa`, and judges the record; its true counts come from `grep` and Python. And
the code was read for what it takes on trust, with a test written for each suspicion before any fix.

## Findings

Crashes, pauses and partitions broke nothing: not 48 kills in quick succession, most voters at once, flapping, whole
hosts, or the death of nodes that were relieving slow ones. I had expected that and rapid kills to be the weak spots. What broke was what one job
takes over from *another*, and damage to files other than saved batches.

| Seen | Cause | Fix, and its test |
|---|---|---|
| **Wrong contigs:** over a kept state, a slow pipe with other reads got the old reads' contigs | The pipe was compared beside the job, which did not wait for its first byte | It is compared before any node starts. `a_slow_pipe_…` |
| **Wrong contigs:** with a new secret over an old state, a file changed in its middle was not read again | Batches outlived their ledger, which alone had the file's time | A batch belongs to one job. `a_new_job_does_not_take_…` |
| **Wrong reads:** a node that slept through the end of its job joined the next on the same peers, and named its old inputs | Nothing asked which job a process was of | It is turned away. `a_node_that_slept_…` |
| **Wrong contigs:** a draft that was emptied while it was written was published | Checksums are of what was sent | Its length is checked, and that it has no hole. `a_draft_that_loses_text_…`, `audit vandal` |
| **Wrong contigs:** nodes of one host with an OUT each wrote into a leftover draft | Drafts were named by epoch alone | Found and fixed by others at the same time. `a_leftover_in_another_folder_…` |
| **Acknowledged batches lost:** a second job with `--force` removed a running node's folder, and two jobs could share an OUT | The lock came after the removal, and OUT had none | Both are claimed first. `a_running_job_keeps_others_out_…`, `audit intruders` |
| Lookups waited for ever on a damaged spill | Only the client heard of it | The node counts its shards again. `a_served_table_is_counted_again_…`, `audit rotting` |
| A node given 128 MB reported 544 MB | `getrusage` inherits the peak of the parent | `VmHWM`. `the_memory_of_the_program_…` |

Reading the draft back would catch more than the check for holes, but on one host and for the whole output; it was
[built later, in part](checks-before-publishing.md). The guide promised that a dying pipe is never assembled in part, and that `--force` always starts afresh with
`--peers`. Neither holds, and it now says so.

## Tests that were changed after they failed

| Change | As strict? | Was the reason true? |
|---|---|---|
| `tests/slurm.sh` restarts a requeued job 2 s later | Yes: no assertion changed, and no node runs in those seconds | Not confirmed. Without the delay, 15 requeues of 15 passed for me |
| `--keep-state` asserts two holders, not a given node | Stricter: exactly two | Yes: one batch cannot be on all three. The first form was never committed |
| The Ctrl-C test restores the signal's default (2a5f7d4) | Yes | Yes: a shell's background jobs ignore it |
| Fault tests wait for a whole council (b8bb984); every frame is echoed (94cc889) | The first waits for what its old condition meant, and leaves a second loss before then untested. The second is stricter | Yes |
| The judge on flipped bits (489ae13, 172f7ad, 69dfd61) | Slightly looser, only for a disk that was damaged between a batch's submission and its acknowledgement, or within 64 bytes before it | Yes |
| The judge on voters that have not caught up (489ae13, 0259def, 5e002d4) | **Looser on progress**, not on answers. It also trusts the council's word that it is whole, which the fault tests check | Yes. 132 of 10,000 fresh seeds fail loudly under this excuse and the older one that it widens |
| Raft may assert after an old disk (48c7fbf), and clients then submit again (66e2ac8) | **Looser.** A rolled-back voter can undo the closing of a stream | Yes: all 5 in 10,000 seeds were one `debug_assert!` |
| A node may refuse an unreadable council file (ce1c551) | Yes: only if its disk is failing | Yes |
| The checker's second client no longer ends its pipe (846e177) | Yes: a prefix with an end is other content | Yes. `--no-close` now says so |
| The checker gives a new OUT to a node that asks (c5c74eb) | Stricter than what was committed before, but **looser** than "the same command resumes" | Yes. It is now listed as not promised |
| The checker reads only a process's own last words (a8645eb) | Stricter: it also reports panics | Yes |
| The node that is stuck in join is held at `BEFORE_JOIN`, not `JOIN` | The same assertions, but **narrower**: no test had a node stuck in the middle of join, until `AMID_JOIN` | Yes, by reading: `JOIN` is inside a wait, and the leader blames nobody who waits. The first form was never committed |
| The tests of changed files resume from `LATE_INGEST` | **Narrower**: the changed part has been saved by then. A change to a part not yet read is taken, as the guide now says and a new test checks | Yes. The first form was never committed |
| The test of a closed stream's forgeries moved to `forgeries.rs`; the judge excuses a forgery only if the council has forgotten (bd6be12) | Both stricter: a refusal is needed, where any error did | Yes |
| The test that loses node after node waits for a batch of the lost registrar (bd6be12) | Yes: it waits for what its old condition meant | Yes, by reading |
| The council's world forgives a stray ledger (e468b71) | Yes: only in the two new scenarios, and never on a leader | Yes |
| The balance tests (45c2380) | Stricter with the remedies, 1.25 for 1.6. **Looser** in the control, which must exceed 2.0, not 2.5 | None is given for the control |
| The tests of doubt (d578c2c); the plan's disk is that of the fullest node (e9a11ae) | Yes, for rules that changed on purpose | Yes |
| Process tests show logs and have a watchdog (634b6d6, 5cc00ce); the checker is tidied (ca24e37, 6ccea30) | Yes: no assertion, limit or verdict changed | Yes |

I changed one test of my own, and nobody has checked that: `vandal` once missed a small draft by looking every 50 ms, and
now looks every millisecond. To miss it is still a failure.

## The final check

It was run three times, because each of the first two led to one more fix.

| | On 2a5f7d4 | On 1179d06 |
|---|---|---|
| `checker/audit` | 13 of 14 with seed 11; 5 of 5 with seed 12 and `--contigs` | 13 of 13 with seed 21; `sleepers` was not run |
| `checker/run` | 240 of 240, from seed 90000 | 116 of 120, from seed 92000 |
| The simulator | 5,000 of 5,000, from seed 800000 | Its usual 300 seeds, and the 168 fault tests, passed |

With `--contigs`, the expected digest was that of an undisturbed cluster run, not of the reference. No run gave a wrong
count or contig.

- **Fixed:** in `partitions` with seed 11, a host was reconnected under a second before the job was stopped, missed the
  end, and failed a minute later. Voters of a serving job now stay longer if nodes are absent, and the unchanged scenario
  passes. A node that is cut off for longer still fails.
- **Fixed, promise 1:** `checker/run --seeds 92091`. One holder of a closed stream's batch was lost and the other cut off.
  A client then sent *other* reads under its name, which were acknowledged, since no member knew the first. When the
  holder came back, the later copy won, and the job failed loudly on the stream's digest where it should have finished.
  Since `dd317f2`, a registrar acknowledges no unknown name of a closed stream while any node is away. The price is that
  a lost batch can be submitted again only once every node has been started. The test fails without the fix. The hole
  remained for open streams until [witnesses](witnesses.md) replaced that fix.
- Seeds 92071, 92080 and 92087 failed because their paused nodes got SIGHUP, all at the instant when the shell that had
  started the checker exited.

The third run was on `dd317f2`, by another reviewer who wrote none of the code: `checker/run` passed 200 of 200 from seed
92000, those four included, and `checker/audit` 14 of 14 with seed 7331. A seed does not fix the timing, so that alone
does not show that the race was met again.

**Not tried.** Real power cuts and slow disks, since all this ran on one machine in memory; more than 64 nodes; and
compressed input at this size.

## After charters, witnesses, direct reads and condensing

A third reviewer, on `9240ede`, with real processes on a busy machine. The check stopped at the first finding below, so
`checker/run`, `checker/audit` and the simulator were not part of it.

| Tried | Seen |
|---|---|
| 54 loops of 6 jobs, each with other reads, at the same addresses and secret, on 2 to 8 nodes | All 324 were right |
| 6 such loops in which a node that names no reads is killed, so that its loop runs ahead | **All 6 went wrong** |
| 18 jobs on 20 Mb with so little memory that piles are condensed, with nodes killed, wiped or stopped in the scatter | Contigs and lookups were right. **Memory was up to 7% over `--memory`**: see [the cause](memory.md#after-faults) |
| 18 jobs on a cold file of 422 MB, read directly, and cut, grown, replaced or damaged meanwhile | 12 failed and named the file, 4 on a sound file were right, and 2 with bases changed ahead of the reader gave the new file's contigs |

**One job's contigs in the next one's OUT.** A process with the same secret and options, and no reads of its own, is taken
for the lost node come back. If its rank is 0, it publishes the running job in its own OUT, and all exit with 0. Nothing
but the secret names a job, so the guide now asks for a new one each time. With that, the process was kept out.

## After the last fixes

A fourth reviewer, who wrote none of the code, on `7577be5`, with fresh seeds. Nothing was run twice to make it pass, and no
promise was broken.

| Check | Seen |
|---|---|
| `checker/run`, from seed 777000 | 200 of 200, partitions included: 44,025 acknowledgements and 5,057,935 k-mers looked up. 24 jobs ended without contigs |
| `checker/audit`, 100 Mb on 64 nodes | 14 of 14 with seed 7771, against a new run of the reference. 9 of 9 more of `spilling`, `rotting` and `sniper`, with seeds 7772 to 7774 |
| The simulator, from seed 50000 | 10,000 of 10,000: 9,255 published, and 745 had lost too much and said so |
| `checker/mutants/run` | All three were caught, in 22, 7 and 14 of 24 schedules |
| Rank 0 dies, and the next job's node comes with the same secret and another OUT | Refused 3 times of 3, and the running job published in its own OUT. A new secret also kept it out |
| The same with `--serve` | **The running job's contigs landed in the next job's OUT**, in the one try. [Since fixed](two-councils.md) |

| Change | Verdict |
|---|---|
| `spilling` and `rotting` have 96M (f4a47e8) | As strict as they once were. They damaged 3, 6, 5 and 6 files, and 640, 638, 640 and 640. The logs of the last three seeds were read: a checksum failed in two runs of `spilling`, and in all of `rotting` |
| The reports are synced (1f0b09e) | Right by reading: the files, then the folder, then the contigs' name. No test noticed if it was undone; [one does now](checks-before-publishing.md) |
| A successor with another OUT is refused (8563a8d, 7577be5) | Right, but for `--serve`. By reading, OUTs are also free once every node has been restarted, which passes for resuming |
| A node stuck amid join, and files that change early (da58263) | They only add: no older test's spot, limit or assertion changed, and they pass |
| The balance tests' control, 2.0 for 2.5 (45c2380) | The reason is true: with that commit the unremedied inserts of `skew` fell from 2.84 to 2.39. It is looser, but still far above the 1.25 demanded of the remedies, which give at most 1.09 |

**`sniper` mostly misses.** Of its 23 kills, 3 were noticed in join and 20 in publish or after it, so it says little
about link and join at this size. The named tests and the simulator do strike those phases.

## An epoch that went back

A check of `1649eed` passed 159 of 160 fresh schedules. In seed 888112 all nodes were down, and two voters came back on old
disks, so the ledger was rolled back and numbered a new team 5 although a team 6 had acknowledged batches. A client that had
seen 6 waited for it in silence. Nothing wrong was published. A restarted node now reports the latest team noted on its
disk, and the next is numbered above it. A team that a client heard of, but that never wrote its note, is still not known.
Nor is one whose notes are all on disks that are lost or old too. The fix has no test of its own; that seed then passed four
times of four, though it may not have met the race again.

Of 80 further schedules on a debug build, 79 passed. In seed 999038 five of six nodes came back on old disks, and the one
that had stayed up tripped a debug assertion of `openraft`, since committed entries had been undone. The others failed
loudly, asking for their streams to be closed again. Both have since been [mended](old-disks.md).

## Compressed input, old disks and serving jobs

A fifth reviewer, who wrote none of the code, on `f31846c` and then `f992fb5`, with release builds on a busy machine. No run
gave a wrong count or contig, and none panicked. Slow files were played by a preloaded library that delays reads and writes.

| Tried | Seen |
|---|---|
| 100 Mb in two files of 1 GB (gzip, many members, bgzf, zstd) on 4 to 24 nodes. Readers were killed, wiped, stopped or cut off, a file touched, and whole jobs resumed | 6 of 6 right, and no node was taken for a laggard |
| Batches of 512 MB to 1.5 GB; a gzip file of 2.2 GB that is cut at its end | 3 of 3 right; the file was named |
| 25 s to sync the draft; saved batches read back at 3 MB/s after a restart; spills written at 10 MB/s | 3 of 3 right |
| The default assembly with two or three faults after its first round: 24 jobs on 20 Mb, and 2 on 100 Mb | All right, the latter two by an undisturbed run. In 4, a node that was stopped or cut off missed the end and failed |
| 48 loops of 3 serving jobs with one secret, with and without `--force` and `--parts`. Nodes restarted or were wiped after publishing, all at once too | All 144 right. Each job had ended before the next began |
| 70 jobs of 3 to 9 nodes in which most or all voters got old disks, once or twice, while a node stayed up, was cut off or stopped, or came late | 69 finished, given their streams again where they asked. One found no leader, and said so |
| 60 more, with clients that forged all along | 28 finished. 29 took a forgery and failed loudly, one found no leader, and two were spoilt by a SIGHUP from the harness |
| **A gzip file read at 1.2 MB/s, and no fault** | **3 of 3 jobs on 4 or 8 nodes failed, or were given up after 300 s.** On 2 nodes the smaller file took 38 s |
| **OUT written at 0.5 to 1.5 MB/s for other hosts, and no fault** | **3 of 3 failed, or were given up after 200 s.** At 3 to 20 MB/s, 3 of 5 lost a publisher or two, and all finished |

**The slow reader** counts as advancing only in a beat in which it has finished a batch. If a batch takes over six beats, it is
left out, and the next one starts the file again. **The slow publisher** writes what others send on the threads that also
carry its beats, so it falls silent.

Both are mended. Any progress in ingest now clears a node's lag, and the publisher's writes step off those threads; the two
reproductions then took 38 s and 28 s. They share a cause with the gzip bugs of [the code review](code-review.md): the leader
blamed a node for work that is slow on any node. So it now also doubles its patience for each further node that lags at the
same point. My first form of that doubled half the epoch's age too, so a second node that was stuck for good would never
have been left out. The test that should have shown this passed with no doubling at all, and now demands the exact epoch.

**Forgeries** were taken in 35 jobs, each time with at least two disks old. In the six where the node that knew stayed within
reach, it was no witness of that batch. But once a forgery is acknowledged in a later epoch, it outranks the true batch on a
node that comes back, and the job must start afresh. The two jobs without a leader had a voter put back to before it had a
seat, which is as good as an empty disk.

`checker/audit` has two more scenarios. `relapse` passed with seeds 3301 to 3305. `inflating` passed with 3301, and at that
time failed with 5c4e089 undone. It later stopped doing so, and has [a new assertion](#the-last-check) for that.
Its first form did not slow the second reader, which then caught up too soon to show that bug.

| Change to a test since `292e5c5` | As strict? |
|---|---|
| The council's world fails on panics and on a refusal in office; its garbage has the present version | Stricter. Only the new tests end its audit |
| The intruder with another OUT is also tried with `--serve` | Wider, but **looser** in one point: any failure passes for its refusal, where the exit code had to be 1 or 2 |
| `segments` gives nothing for a folder that is missing | No assertion changed. But `corrupt` and `tear` would now do nothing there, where they panicked |

The last two are as strict again as they were.

## Nodes that hang

A sixth reviewer, on `fb04019`, made calls to files block for ever while the nodes went on beating, and found two ways to
hang a job in silence. Both were old. Times are for 8 nodes on 2 Mb, and every job that finished gave the same contigs.

| Stuck | Before | Cause | Now |
|---|---|---|---|
| Two or three nodes at once | No end in 420 s | The leader blamed at most one node in sixteen, so they hid each other | Once nothing has moved for 10 s it blames up to half. 21 s for two, and 22 for four |
| The publisher, in its sync | No end in 420 s | That counted as waiting for others, with no limit | It has a limit that grows with the file. 127 s, since it is left out only the second time |
| Three nodes, one after another | 315 s | Each came back from the bench still stuck | A node stays out until its program has ended. 72 s |

Whatever else stands still is now named in the log every 30 s. My first test of two stuck nodes failed, and was wrong: its
reads were a stream, of which those two held both copies, so the job could not finish. It now reads files. The job was right
to pause, but it should then have failed, and went round for ever instead: the next section shows how.

The rest of that check passed: 240 schedules, 16 scenarios, 10,000 seeds of the simulator and 600 of the council, three
planted bugs, and 600 small hostile inputs against the reference. It also found a unit test of ranks deleted, which is replaced.

## The check repeated after that fix

A seventh reviewer, who wrote none of the code, on `0556013`, with fresh seeds and most checks side by side. Nothing was run
twice to make it pass. No run gave a wrong count or contig, lost an acknowledged batch or panicked, but **three kinds of
hang still do not end by themselves**, though none is silent.

| Check | Seen |
|---|---|
| `checker/run`, from seed 1330000 | 200 of 200: 47,471 acknowledgements and 5,992,804 k-mers looked up. 27 jobs ended without contigs |
| The same on a debug build, from seed 1340000 | 40 of 40 |
| `checker/audit`, 100 Mb on 64 nodes, seed 13301 | 16 of 16, against the reference's known digest |
| The simulator, from seed 800000 | 10,000 of 10,000: 9,285 published, and 715 failed loudly. The first half of these seeds was used on an older commit |
| `checker/mutants/run`, from seed 1350000 | All three were caught, in 21, 8 and 13 of 24 schedules |
| No fault, at a load of 170 to 220 on 32 cores: the default assembly of 20 Mb on 64 and 256 nodes, from plain files and from two gzip files, and on 64 nodes confined to 4 cores; unitigs of 100 Mb from two gzip files of 1.1 GB, on 8 and 64 nodes | 7 of 7 right, and none lists a fault |
| No fault: two gzip files at 0.4 MB/s, one at 1.2 MB/s, a sync of 40 s, a stream that is idle for 45 s | 4 of 4 finished, and nobody was left out |
| No fault: OUT written at 1 MB/s; every sync of OUT taking 100 s | Both finished, and each lost a publisher. The second took 231 s, since the limit cut off two syncs |

Calls to files were again made to block for ever, on 2 Mb and 8 nodes unless said. Every job that finished gave the reference's
contigs. Two jobs did not start because the script gave them another's addresses, and were started again on others.

| Stuck | Seen |
|---|---|
| One node reading saved batches, or syncing `run.json` or the spectrum | Done in 11 to 13 s |
| Two, three or four reading saved batches; two writing them; two of 4 nodes; twelve of 32 | Done in 21 to 24 s |
| Three in turn, reading a gzip file or writing the draft | Done in 72 and 71 s |
| The publisher, in its sync | Done in 127 s |
| Three, in their first look at the input | The others named them, and failed after the pause limit |
| Five or all of 8, two of 3, one of 2 | **They wait**, as promises.md says, and the right nodes are named every 30 s |
| Each publisher in its sync, up to three | **No end in 420 s.** The limit grew from 50 s to 75, 112 and 167, and the first publisher was let back in and hung again: its program had ended, though its sync had not |
| Two of 5, or four of 8, that hold both copies of some batches of a stream | **No end in 420 s, with a pause limit of 60.** See below |

**A pause that never runs out.** The holders are left out, and the job pauses and names the batches. Since it is paused, it
tries them again after 5 s. That epoch stands still for 20 to 30 s, which is long enough to pass for a calm one, so the pause
limit starts afresh. Each log said "paused for up to 59 s" twelve times. In a third job the stream was submitted again, and it
finished in 49 s. Promise 5 says that such a job fails in the end, and it does not.

| Test | Verdict |
|---|---|
| The first form of `nodes_that_are_stuck_at_the_same_time_are_left_out_and_stay_out` | Wrong, since it demanded contigs without the only holders of some reads. But the job does not just pause: it goes round as above, and no test covers that now |
| Its present form | As strict about leaving both out: it fails if no more than one in sixteen may be blamed. **It does not show that they stay out.** With a running program no longer reported as stuck, it passed 3 times of 3, and so did all 189 fault tests |
| `no_mmer_has_the_greatest_rank` | Stricter, by reading: it bounds every m-mer in 1,938 layouts, where the old one tried homopolymers. It takes on trust that the hash stays below the grade |
| `inflating` | It strikes as it says, and checks the result. But **it no longer fails with 5c4e089 undone** (seeds 13302 and 13303). Two sound readers are then left out, the doubled patience lets the third finish, and the verdict does not count who was left out |

All 138 tests and modules that promises.md names exist.

## The last check

An eighth reviewer, who wrote none of the code, on `a8e951e`, with fresh seeds. Nothing was run twice to make it pass. No run
gave a wrong count or contig, lost an acknowledged batch or panicked.

| Check | Seen |
|---|---|
| `checker/run`, from seed 1430000 | 200 of 200: 47,748 acknowledgements and 5,398,961 k-mers looked up. 34 jobs ended without contigs |
| The same on a debug build, from seed 1440000 | 40 of 40 |
| `checker/audit`, 100 Mb on 64 nodes, seed 14301 | 16 of 16, against the reference's known digest |
| `inflating`, which now also demands that only the two killed nodes were lost | With 5c4e089 undone it fails again (seed 14302): a sound reader is left out |
| The simulator, from seed 9100000 | 10,000 of 10,000: 9,303 published, and 697 failed loudly |
| `checker/mutants/run`, from seed 1450000 | All three were caught, in 23, 5 and 13 of 24 schedules |
| `sorted`, 10 Mb, on 8, 64 and 256 nodes: unitigs, `-k 31` and the default | 9 of 9 equal the reference. The last three were started twice, since the script first gave them a malformed `--memory` |

Calls to files were made to block as before, on 2 Mb and 8 nodes unless said. All these jobs ended by themselves. Those that
finished gave the reference's contigs, and in those that failed every node exited with 1 and there were none.

| Stuck | `--pause-limit 60` | 120, the default |
|---|---|---|
| Two of 5, or four of 8, that hold both copies of some batches of a stream | Failed in 84 s | |
| Four reading saved batches of files | Done in 21 s | |
| Each publisher in its sync, up to three | Failed in 129 s | Failed in 240 s |
| One publisher in its sync | **Failed in 129 s**; it used to finish | Done in 128 s |
| Three in turn, reading a gzip file or writing the draft | **Failed in 72 and 73 s**; they used to finish | Done in 73 s |
| None, but every sync of the contigs takes 100 s | **Failed in 128 s**; it used to finish | Done in 227 s |

So the fix has a price: the time that it takes to find a stuck node now counts against the pause limit, and a job can fail
just as it has left out the last of them. One such job was run again with nothing stuck, and finished.

All 140 tests and modules that promises.md names exist.

The test of two stuck nodes is now also back with its first workload, a stream, and demands that the job fail by itself:
`stuck_nodes_that_hold_both_copies_of_a_streamed_batch_fail_the_job`. It passed 32 times of 32, run at once, in 48 to 49 s.
