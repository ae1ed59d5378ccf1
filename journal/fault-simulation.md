# The seeded simulator, and what it found

**The council that these seeds exercised is gone,** and with it the judge's excuses for it: see [the simpler coordination](coordination.md). The simulator's design is the same.

**Problem.** Tests on real processes aim one or two faults at a spot that somebody thought of, and cannot lose an unsynced
write. The bugs that remain need three things to go wrong in one order, and must replay to be understood.

## Design (`crates/cluster/tests/simulation`)

Whole nodes and real clients run on one thread, on a simulated network, disks and clock. Of each choice below only the
last option was built.

- **Crashing and pausing a node.** In one shared runtime, nothing says whose a task is. So each process has a runtime of
  its own, and gets turns. A pause is a missed turn; SIGKILL leaks the runtime, so no destructor runs. Turns last 1 to 5 ms
  while programs run and 25 ms otherwise, which makes waiting out a time-out cheap.
- **Blocking programs.** Threads that pass a baton would put the kernel's scheduler into every step. They run on
  coroutines instead. The product's only concession is that `Team` enters the runtime only on threads that are outside it.
- **Determinism.** Tokio's `watch` wakes its waiters in a random order. `tokio_unstable` would seed that, at the price of a
  flag in every build; a `watch` of our own would have to be used by everyone for ever. The test replaces `getrandom`
  instead, and gives each seed a process, since Tokio also mixes in a global counter. That ties it to Linux.
- **Raft.** The plan was a model of its log. With the above, the real council was deterministic for nothing, and less
  code. Two of the bugs below are in it or in its file.

A seed draws 1 to 12 nodes, hosts, files and streams, options, and up to 8 faults of 19 kinds, aimed at phases or at the
recovery from the last fault. Some are never mended. The judge looks for each acknowledged batch in what two disks have
synced, compares lookups and every finished output with the reference, and demands that the job publish within 60
simulated seconds of its last fault. It need not only for a named excuse, and must then exit with an error.

## Results

Seeds 0 to 9,999 pass, in 120 s on 10 cores and 164,162 simulated seconds. 9,277 publish, and 723 have lost too much and
fail loudly. They check 126,804 acknowledgements and 2.7 million lookups. The tests' share of 300 seeds, with the replays and
the regression seeds, took 22 s on two cores.

| Faults in | start | ingest | scatter | count | link | join | clean | publish | later rounds of k |
|---|---|---|---|---|---|---|---|---|---|
| | 3,192 | 11,246 | 2,188 | 1,899 | 1,645 | 1,961 | 1,922 | 3,003 | 1,810 |

Bugs planted by hand, with the job's own conservation checks off, and how many of 300 seeds caught each: an acknowledgement
after one copy, 193; no sync of the second copy, 192; no sync of the folder, 191; lost copies not restored, 19; a parcel
counted twice, 3.

## What it found

No seed has ever given a wrong count or contig. The trouble was in durability and in progress, at rates from 1 seed in 300
to 1 in 12,000. `seeds_that_once_failed_pass` keeps the seeds.

| Bug | Fix |
|---|---|
| After a failed sync Linux still serves the lost write. The next process read it, synced nothing, and acknowledged. | Drop the file's cache when its sync fails. |
| A batch sent again was acknowledged on the strength of a copy that had rotted. | Read the copy first. |
| After a restart with one host up, batches were acknowledged on that host alone. | Only all nodes together can show that there is one host. |
| With no second host, a live client kept the job waiting for ever. | That is a pause, which has a limit. |
| A later epoch removed parts that an absent host's manifest named. | Parts are drafts until a manifest may name them, and go only when every node is there. |
| A client divided by the size of an empty team, when a failed job was run again. | It waits for a team. |
| A voter with a full disk passed for running, so a restarted one never took its seat: no leader, for ever. | It reports its seats as not running. |
| One read error at start made a node write over its seats. | It refuses to start. |
| The partner of a full disk was benched in its place. | The node whose disk it is complains too. |
| Both ends of one broken link were benched, and with them both copies of some batches. | Ignore those who only saw the two fall silent. |
| With a short pause limit, the job failed while it was still finding the broken link. | The search gets its time. |
| A copy to a partner out of reach, but not linked in the grid, waited 25 to 56 s as if for a disk. | Probe the partner meanwhile. |
| A node kept the sources of a lost ledger, because their version was a count. | It is a hash. |

## Where the judge was wrong

It demanded the repair of flipped bits that nobody had read; took a batch with a damaged header for a copy; and blamed the
job for bits that flipped in the middle of a save. Our first guess at that last one, a header synced before its batch, did
not explain the failing seeds: the file had been synced, and its name not yet.

It also met the limits that the council documents, and now names them. A voter that missed the founding, or has yet to
receive an entry, is no spare until it has caught up. And an old copy of a voter's disk, revived in a cold start, can undo
the closing of a stream, which must then be submitted again. In that case `openraft`'s debug assertions may fire; the
simulator counts them, and still holds the job to every promise.

## What it cannot see

More than one thread in a node, TLS, the launcher, the loss of unsynced writes in the output folder, and anything that
needs a large input. A seed's timing changes with the code, so a regression seed may stop reaching its bug: with the fixes
taken out again one by one, 6 of 11 were still caught by their old seeds.
