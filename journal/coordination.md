# Simpler coordination, and sick hosts

**The probes for sick hosts are gone.** Hosts are now [left out by the time that they cost](leaving-hosts-out.md).

**Problem.** Two things were wrong at `1e8ecc8`.

1. With two hosts and three or more nodes, losing the first host stranded acknowledged reads. It had most of the voters,
   and a Raft group whose majority has lost its logs can never elect again.
2. A dead host cost 3 to 6 s, but commoner faults cost far more. A leader that could not reach two nodes evicted both and
   failed the job. A host with 20% packet loss made it 8.6 times as long, and was never named. A team that hung waited for ever.

Each earlier hole had been closed by a further mechanism ([identities](identities-and-amnesia.md),
[two councils](two-councils.md), [old disks](old-disks.md)), until our wrapper leapt terms, rewrote votes and discarded
committed logs. None of that is covered by Raft's proof, and all of it protected a log that the answer does not need.

## Options

| Option | Why not, or why |
|---|---|
| Keep Raft on disk, and add a way to found a group from a minority's logs | A fourth repair of the same kind |
| Drop Raft: the lowest live node leads | Home-made consensus again |
| **Raft in memory for one run, and a manifest on every node** | Chosen. Nothing that Raft holds has to be repaired, because a lost group is simply replaced |

## The design

- **The manifest** has the job's id, its sources, the closings of streams, the last view and the faults. Copies merge, so
  any one disk restores it. A node syncs the id before it works, and a closing is on two hosts before it is acknowledged.
- **Raft** is `openraft` with its own timers, pre-vote, quorum check, joint consensus and transfer of leadership. A voter
  is a process, so none ever forgets.
- **A new group** is founded when nobody has a leader and the old voters that are silent cannot be a quorum. The running
  team goes on under it, in the same epoch.
- **Epochs** are ordered by counter and then by founder, so two leaders never start the same one.
- **Broken links** are checked, not guessed: the accuser opens a new connection, and a greedy vertex cover of the links
  that fail is left out. Heartbeats are forwarded by other nodes, so a leader can tell that it is the one cut off.
- **One deadline** replaces the separate watches for lag and for standstill. It doubles with each retry.
- **Sick hosts** are found by probes, against the median. One that alone has some reads is taken back to supply them,
  is sent no replicas meanwhile, and is left out again.

| `control`, its messages and the Raft crate, without tests | `1e8ecc8` | Now |
|---|---|---|
| Lines | 4,553 | 3,845 |
| Lines that are not comments or blank | 3,495 | 2,958 |
| Time constants there | 47 | 19 |
| `Duration` constants in both crates | 50 | 27 |
| Coordination state on disk | Raft logs, diaries, notes of trust | the manifest |

That is 15% less, where a quarter was expected. Roughly 400 of the lines are new abilities: probes, link checks, forwarding
and suppliers. There are still three back-offs: the deadline, the quarantine and the link time-out.

## On separate hosts

Eight virtual machines of 2 cores, each with its own 320 Mbases of a 64 Mb genome, and the default assembly. Seconds run
from the last node's start to the written contigs. Traffic goes through tunnels that use the hosts' cores, and their
processors differ. The new default uses pairs and is quicker, so each build is to be compared with its own first row.
Every finished run of a build gave the same bytes.

| Fault | `1e8ecc8` | Now | Bar |
|---|---|---|---|
| None | 12.5, 12.6 | 9.1, 8.9, 8.8 | |
| The leader cannot reach two nodes | fails (*) | 16.7, 17.8, 16.7 | finishes |
| One broken link between followers | 19 more (*) | 15.2, 16.5, 16.8 | 16.9 |
| One disk at 20 operations a second, with the reads elsewhere | 15.2 | 11.1, 11.0, 11.7 | 27.8 |
| One host loses 20% of its packets | 102.4 | 25.5, 22.8, 16.1 | 27.8 |
| One host has 20 Mbit/s | 74.5 | 63.5, 60.1, 61.5 | 27.8, plus 32 to carry its reads once |
| Six busy loops on one host | | 24.2, 23.3, with no eviction | no eviction |

(*) From the independent test that found these faults, on another input; not repeated here.

Each sick host was named after 6.3 to 8.8 s. The thin link misses its bar by up to 4 s: supplying its 80 MB took
about 44 s, where the nominal rate would take 32. If the reads are on the slow disk too and not in the page cache, reading them takes what it takes:
an earlier build needed 24.9 s with them cached, and 58.8 s in a run in which they seem not to have been.
These runs came before the last two changes below, which affect only large jobs and the death of a leader.

## What went wrong on the way

- **A block of data does not show loss.** The first probe echoed 512 KiB, which the simulator's lossy link delayed. Real
  TCP repairs a loss within a block in milliseconds, so the host went unnamed and the job took 94 s. It is lone packets,
  as at barriers, that wait 200 ms. The probe now sends twelve pings too.
- **Probes ate a fifth of a thin link,** and its pings timed out behind batches: 85 s. Suppliers now neither probe nor are
  probed, and links get their longest time-out while one is a member.
- **Nodes that started a second early were left out of the first team.** Their heartbeats had been refused, so they were
  then forwarded, which was taken for a broken link. Only real hosts showed this.
- **A group founded as a partition healed** took the poll's 8 s for the round trip, and needed a minute to notice a loss.
- **Trouble that strikes all hosts** shows on some first, which were evicted. A node must now stand out for 1.5 s.
- **A new leader that had heard from nobody** took the running job for a new run, and let the next job's node in.
- **Founders polled all nodes,** which at 1,000 nodes on a loaded machine delayed the start by up to a minute of
  handshakes. They now poll the voters and 32 others.
- **A killed leader cost 2 s,** against 0.1 s before, since stock Raft waits out its lease. The old code faked a transfer
  of leadership. Now a voter that finds the leader's address refusing connections founds a new group at once.

## What remains

- Old or empty disks on one side of a partition can hide who the voters are, and that side may then found a second group.
  No batch is lost, and the groups become one when they meet. But if both sides can read all input, both may publish, each
  the same bytes. No rule can prevent that while two nodes of six may finish a job and four empty ones may start it.
- While most voters are silent, as opposed to dead or restarted, the job waits. That is the price of one leader.
- With two hosts, a slow link cannot be blamed on either, and neither could be left out.

## Tests

The council had a test world of its own, with a toy ledger. Its scenarios are now scripts on whole nodes, in the
simulator's `scenarios`.

| The council's test | Now |
|---|---|
| `founding_is_quick…`, `founding_survives…`, `a_seed_that_never_starts…` | `a_job_starts_quickly…`, and the same two |
| `killed_leaders…`, `a_leader_that_is_cut_off…`, `a_mistaken_suspicion…` | the same two, and `broken_connections_depose_nobody` |
| `a_restarted_voter…`, `the_leader_may_die_at_any_moment…`, `an_old_disk_catches_up…` | `a_voter_may_return_with_any_disk…` |
| `a_voter_that_forgot…`, which demanded that there be no leader | `a_closing_outlives_a_voter_that_forgot…`, which demands the contigs |
| `a_leader_that_removes_itself…`, `voters_spread…` | `the_leader_may_die_while_the_voters_move…`, `voters_are_spread…` |
| `empty_seeds…`, `everyone_restarts…` | `empty_seeds_do_not_found_a_second_job…` |
| The three about another job or an earlier council | `a_disk_of_an_earlier_job…`, `a_node_that_was_cut_off_while_its_job_ended…` |
| `either_of_two_nodes…`, `delays_longer…`, `syncs_of_several_seconds…`, `nothing_is_acknowledged…` | the same two, `slow_disks_cause_no_elections`, `a_closing_is_not_acknowledged…` |
| `members_with_failing_disks…`, `garbage…` | Raft has no disk; `disks.rs`, `door.rs` and the fuzz target `requests` |
| The seeded tests, and `a_voter_whose_commands_were_undone…` | `endurance.rs`, `two_groups_that_coexist…` and the random seeds |

Those scripts run with messages of up to 25 ms, and four of their time limits were looser than the council's. `latency.rs`
restores the four, with messages of 1 ms. It times a new leader's first committed entry, plus one round trip for a command.
A sync takes 0 to 10 ms, where the council's took 3, and the number of voters now follows from the number of nodes.

| Until Raft commits | The council's limit | Slowest run |
|---|---|---|
| From the start of 1, 2, 3, 8 or 1,000 nodes | 40 ms | 18 ms (17 ms at 1,000) |
| After each of ten leaders of 12 nodes is killed, half a second apart | 150 ms | 17 ms |
| After the leader becomes deaf, mute or both | 2 s | 1.68 s |
| After one of two nodes returns, with any disk | 3 s | 2.78 s (3.06 s until the next team is committed) |

The second test found a real fault. Once half of the nodes were gone, a new group waited a second for latecomers before it
adopted the job, and until then its voters were in no manifest. So the seventh to ninth kills cost 0.3 to 1.4 s, and
after the tenth the last two nodes never had a leader. A leader no longer waits if all but one of its last team are with it.

One weakness was seen and not mended: with 992 of 1,000 nodes dead, a client did not find the job within its 20 s.

The random seeds now also draw partial partitions, lossy and thin links, sick disks, and up to three threads for each
node. No panic is forgiven, and the loss of most voters' disks no longer excuses a failure.

On the final code 6,000 seeds pass, and 13,500 others passed just before founders began to poll a sample. The aim was
50,000, which was not run. An earlier sweep of 12,000 had two failures: the group founded as a partition healed, above,
and a job on two hosts whose lossy link was never mended. Such a link is now left unmended only where there are three.
