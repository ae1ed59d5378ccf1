# Copies without a team

Eleven scripts lost batches, or recorded false faults, for one reason: only a working team made copies. So the rules that keep a job from splitting, and a sick host from slowing it, also kept sound disks empty.

## Options

| Option | Verdict |
|---|---|
| Admit a host from quarantine when the others leave | It mends one script, and none in which there is no majority |
| Let a minority form a team that only copies | The rule of succession would need a second kind of team, and it is what guards acknowledged reads |
| Let the leader plan the copies | There may be no leader, and it sees no batch |
| Let each node copy what it holds to whoever answers | Chosen. A copy binds nothing, so it needs no agreement |
| Use only that, and drop the team's own restoring | Each holder would send every batch, and ask up to 32 nodes after each loss. The team sends each once |

## What it took

- A copy that arrives in mid-epoch is hidden until the next inventory. Otherwise the team's checksums could count a batch that its inventory lacks.
- The bindings and the closing lists travel with the first batch. An heir that is the last node can then still refuse other reads.
- The leader says with each answer whether its team spreads copies as widely as all live nodes could. The copiers rest while it does, so a sound job sends nothing more.
- One measure, of racks, hosts and nodes, replaces separate rules in `status`, in the choice of a team and in publishing. Placement within a team, and the reasons for which a team acknowledges nothing, still have their own.

## Wrong guesses

- I first gave no manifest to a blank node, for fear of reviving an old job in the next one. A tester then [lost all batches](bugs/replacement-in-a-paused-job-takes-no-copies.md) beside such a node.
- I took 32 nodes for enough to ask. [They can all be dead](bugs/copier-asks-only-the-dead-nodes-of-a-lost-rack.md).
- A node whose last write of the manifest had failed refused copies, though an earlier write had the same job. The simulator found that.
- I counted leaving nodes out of those that are ready, and thought that the heir was safe. Its debt outlived them.

## What stays

- Under the simulator's thin link, whose queue has no bound, a hand-over starves the heartbeats. At about 5 kB/s a leaving node was given up, and ended with its own file unread.
  The tests use slow disks instead, and real processes over links with 50 ms of queue hand over all.
- Nodes of a job on one host copy without a team only when they leave.

## The simulator

Its judge now demands of every seed that an acknowledged batch has its copies after 45 s of calm, as far as sound hosts allow, and that no node leaves with the last copy while another stays.
No node may remove a file of batches or a manifest. A new kind of run draws `--copies 3`, hosts that stand by, cleaners and departures of several hosts.
The deleting of whole folders after a job is not simulated, but for the question of whether the results have their copies.

Before the last three fixes, 250 fresh seeds with racks and 400 with random faults all passed, and so did 300 of the new kind in its first form.
In that form the jobs ended so soon that only 36 batches had a holder that left. With streams that stay open for 50 s, 100 seeds have 218.
