# Outliving two hosts

**The problem.** Each host dealt its second copies to 16 others. So any two of 16 hosts, and half of the pairs of 64, held both copies of some batch and of some part of every checkpoint. With shared files the batches were
soon read again, but the job went back to counting, which repeated 36 to 49% of its CPU time. With local files it failed.

## The options

| | Pairs that take something with them: 16, 64, 240 hosts | Further bytes a base: reads, checkpoints | After one loss |
|---|---|---|---|
| 16 partners, as at `4f0f696` | 100%, up to 51%, up to 13% | | Any holder has a sixteenth more to scan |
| One mirror each (calculated) | 7%, 1.6%, 0.4% | None | The mirror scans twice as much for the rest of the job |
| Closed groups of four (calculated) | 20%, 5%, 1.3% | None | Three hosts scan a third more |
| **Neighbours on a ring** | **13%, 6%, 1.7%** | None | Batches are passed along until no host has 5% above the mean |
| **A third copy** | None | 0.25 and 0.064 | Likewise |
| Four stripes and their parity in place of the second copy (calculated) | None | 0.06 and 0.016 | A whole share must cross the network before it can be scanned |

- **Reads go on the ring, and `--copies 3` gives them a third copy.** Parity is cheaper than that. But no second host would then hold a batch, so none could take it over from a slow one, and an acknowledgement would wait for six disks.
- **The graph's checkpoint always gets three copies.** That costs 0.02 bytes, and with shared files no pair of hosts then costs a count. One loss leaves two copies, so nothing is restored then.
  At first supplements had three too. That took another 0.04 of the job's 1.59 bytes, only to spare a few pairs of hosts the joining or the passes of extension.

A host's place on the ring is its number times the golden ratio. That does not move when others come or go, it puts hosts with near numbers far apart, and it spreads any run of numbers evenly, such as the first eight hosts
when they read eight lanes. With racks, each host is linked to the nearest hosts of other racks that have a link to spare. From 48 hosts on there are four partners, since two connections [do not fill a link](bytes-before-pairs.md#the-limit).

## Who scans what

Each primary used to give its batches to the less loaded holder. On a ring that leaves the neighbours of a lost host with half as much again. The team now adds up how many batches each set of holders has, one node
finds augmenting paths, and the holders deal out their batches alike. That reduction took the place of three others. With three further steps folded away, ingest takes 7 steps where it took 13.

## What a loss costs

Copies of files' batches are now restored in the background, 2 MB at a time. The job still waits for those of streams, those that only a leaving host has, and, while reading goes on, those of files that no member can read.

`plant` at 100 Mb from 32 shared gzip files, with `--parts`, on 16 nodes with host names of their own and two cores each, on one quiet machine. The job still had two rounds. Nodes got SIGKILL, so there was no silence to wait out.
Each figure is one run, and all gave the same contigs.

| Lost | As this phase begins | Seconds | Ratio | CPU seconds |
|---|---|---|---|---|
| Nothing | | 8.94 | | 212 |
| Nothing, with `--copies 3` | | 9.05 | 1.01 | 203 |
| One host | The first cleaning | 10.13 | 1.13 | 223 |
| One host | Anchoring | 9.02 | 1.01 | 207 |
| One host | Spelling | 9.27 | 1.04 | 213 |
| Hosts 8 and 9 | Anchoring | 9.11 | 1.02 | 205 |
| Hosts 8 and 13 | Anchoring | 9.31 | 1.04 | 202 |
| A rack of four | Anchoring | 9.41 | 1.05 | 198 |

These are not the worst moments, and the network was the loopback.

## What it costs

- Only a slow host's two or four partners can take over its batches, where 16 could. That has not been measured between hosts.
- A host that reads for many, such as the one reader of a zstd file, would have left all scanning to three hosts. It gets as many partners as it reads shares.
- With racks of 15 and 1, the one host would hold every second copy. So a rack with over three quarters of the hosts does not count for files.

## A wrong guess

A scenario of the simulator, in which a sick host must be left out within 10 s, failed in 3 of 100 seeds with the ring and in none without. I took that to mean that two links show too little, and kept the streams of small teams off the ring.
It then failed in 1 of 100, and in two of its usual seeds. Any change in the number of steps draws all delays anew. The other failures had a load of one or two batches, which never reached the sick host. The exception is gone, and
the scenario now sickens a host that has some of the load.

That showed a real fault. Of the two ends of a slow link, the one that moves more data gets the benefit of the doubt, and copies counted only for their sender. With few links, the sound partner of a lossy
host took half of the blame. They now count for both ends. Another rule had assumed that all hosts take equally many copies, and left out a sound one that took more.
And a thin host with only one loaded link was heard every two seconds, so its links were checked anew each time. If it alone does that twice, it is now left out.
