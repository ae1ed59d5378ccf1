# Spares with the names or the disks of cut-off hosts split a job with a stream

**Found by.** An independent tester of the store and of coordination, a model.

**How it showed.** Two of three hosts were cut off. Their ranks were started on spares that had taken over their names in `--peers`, or backups of their folders. Nobody gave `--gone`. Both sides acknowledged reads, and published different assemblies.

**Cause.** [The last fix](replacing-most-of-a-cut-off-team-splits-the-job.md) took the same text of an address, or any member's folder, as proof that the old process was dead.

**Fix.** Under `--peers`, either counts only on the same host. A process that leaves at SIGTERM or exits with 75 says so in its manifest, so its folder may move freely.

| Other option | Why not |
|---|---|
| Compare only the addresses that the names lead to | An IP address can be moved too |
| Know a copied folder by its inode | A snapshot of a disk keeps that |

**Test.** `neither_the_addresses_nor_the_folders_of_most_hosts_show_that_those_are_dead` sees no pause without the fix. `peers_that_have_all_left_resume_an_open_stream_on_other_hosts` has the ordinary move.

**Cost.** A job of `--peers` with an open stream or `--serve` needs `--gone` if most of it was killed, and comes back on other hosts.

## Spares with the old host names

Another such tester gave the spares the old host names too, as machines from a template have, and the job split again.

**Fix.** A host is known by its name and by the IP address from which it reaches the others. The manifest has a new field for that. One of an earlier version lacks it, and the name then decides.

| Other option | Why not |
|---|---|
| `/etc/machine-id` | Clones of one image often share it, and containers may have none |
| The kernel's boot id | Every power cut would need `--gone` |
| The hardware address | Bridges, containers and InfiniBand may draw another at each start |

**Test.** `machines_with_the_names_of_most_hosts_do_not_show_that_those_are_dead`.

The first version looked for its address once, at the start. A tester's hosts started before their network, found none, and were taken for spares. A node now looks once a leader has answered it.

**Cost.** Such a job also needs `--gone` if most of it was killed, and two hosts come back with other IP addresses.

**What no fix can do.** Two of three hosts fall silent, and two machines with their names and IP addresses then answer. In one history the hosts have rebooted, and the job must resume. In the other those are clones,
and the hosts run on in a network that is cut off. A clone can have every byte of its original, so nothing that a node can read differs.
[The script](../../tests/known/hosts/clones-split-a-stream-job.py) is expected to fail.

An independent reader of that argument, a model, saw that the script's clones are blank. Their twin history is the loss of two of three disks at once, which may well need `--gone`. So the argument holds only for clones with their disks.
A trial in `unconfirmed_replacements` (`c2671564`) doubted blank processes of an open stream if they are on several hosts and are most of the last team. The script then held in two runs of two, and 60 tests of old disks, losses, partitions and rejoining passed.
It is not in the product yet, since it has had no sweep of the simulator.
