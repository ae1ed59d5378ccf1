# Bytes and steps from ingest to cleaning

**Problem.** At `8f81d83`, 16 Gb on 240 hosts left the cores idle for two thirds of the time, and sent about 4.5 bytes for each
base read. Cleaning took 19.6 s there, of which the median host was busy for 6.6. This entry is about all that comes before
the pairs. `run.json` now gives `sent_bytes` for each phase, counted at the sockets.

The hosts below are virtual machines of 4 cores, whose network is tunnelled through those cores. Two sets of them differed by
half in CPU time for the same job, so only runs on one set can be compared. Each figure from them is a single run.

## The limit

`crates/exchange/examples/all_to_all.rs` on 64 hosts, with 500 MB from each, in MB a second each way for each host:

| | Without TLS | With TLS |
|---|---|---|
| Bare, to all peers at once, in frames of 256 KiB | 199 | 228, 324 |
| The same in frames of 16 KiB | | 222 |
| The same with socket buffers of 128 and of 512 KiB | | 209, 314 |
| Bare, to four peers at a time, and to one | 198 | 151, 87 |
| **The exchange,** with a budget of 8 MiB | 231 | 275, 306 |
| The same with 2 and with 64 MiB | | 217, 241 |
| The same in two hops | | 172 |

TLS, frames and buffers are all within the noise, and the exchange is at the limit. So at 1.67 Gbases a host, a byte for each
base costs 6 s. An empty exchange takes 9 ms and a reduction 5. Within a job, where the tunnels compete with the work, the
scatter reached only 150 to 210 MB a second.

## Where the bytes go

`plant` at 100 Mb and k = 83, in bytes for each base, as they would be if no node kept a share of its own:

| | Before | Now | What they are |
|---|---|---|---|
| Ingest | 0.25 to 0.28 | the same | The second copy of each batch, at two bits a base. The rest brings mates of shared files together, which for one pair of gzip files is 0.2 |
| Scatter | 0.57 | 0.56 | Three records a read. Each has 2 bytes of header, and repeats 82 bases |
| Link | 0.039 | 0.039 | Every fragment, at about 40 bytes |
| Join | 0.024 + 0.021 | 0.025 | Glued pieces, and before also a sort of the unitigs |
| Ends to their junctions | 0.050 | 0.036 | Two records a unitig, of 56 bytes and now 40 |
| Rescue, and gluing what it finds | 0.092 | about 0.025 | Each rescued k-mer was sent twice as a unitig, announced at both ends, and glued |
| Removing artifacts | 0.004 | 0.004 | |
| Flagging likely errors | 0.045 | 0 | Every end went to its junction again |
| The final sort, and the checkpoint's copy | 0.040 | 0.040 | |

On 32 nodes, link to clean fell from 0.28 to 0.168, and the aim was 0.15. Three changes did that (`2dcb382`):

- **Unitigs are not sorted before cleaning.** They stay on the node that glued them.
- **The filter is part of cleaning,** whose junction tables already know every end. That also spares one checksum of the graph.
- **Bridges travel as runs,** and are compacted by partition as the reads' k-mers are ([`bridges.rs`](../crates/graph/src/rescue/bridges.rs)).

Sending a fragment to the owner of its boundary k-mer would keep half of them at home, and save 0.02. It was not built.

## Why the scatter stays at 0.55

The aim was 0.38, and it is missed. The bytes are the read once, and 23 more at each change of partition. All of the following
are calculations, and none was built.

| Idea | Why not |
|---|---|
| Mod-minimizers | They halve the density for a given window, but need m as long as the window. Here the sum is fixed at k. With m = 42 the density is 3/83, against 2/73 now |
| Any better order | Two neighbouring junctions share all but two of their m-mers, and a scheme with many partitions cannot change much less often than 2/k. That is 12% fewer changes, or 6% of the bytes, at the very best |
| Shorter records | The partition's byte, the padding, and the limit of 63 k-mers a record are 8% together. Finding the partition again costs the receiver about what the byte costs the network |
| A fingerprint instead of a record that the owner has seen | A record with an error, or of a new place, needs both. About 20% is saved, for another exchange and counts that are no longer exact |
| Each read once to the owner of its least minimizer, who merges the overlapping flanks and sends those on | About 0.41. But it takes a second scan, sort and exchange to save 1 s of sending |

The last would pay if the first of its two exchanges were also the second copy of the reads: 0.41 for ingest and scatter together,
instead of 0.82. That changes what a saved batch is.

## Hazards that begin at a few Gb

| | Shown by | Before | Now |
|---|---|---|---|
| The minimizer hash had 25 bits. Without a grade it now has 30 (`1e9713b`) | A test with the layout of 16 Gb: how many times the mean a junction's partition has, at k = 63, 83 and 101 | 2.3, 5.0, 5.9 | 1.4, 1.7, 1.8 |
| Shuffles stopped at 65,536 buckets, since a sender had a counter for each. It now sorts in two passes (`2dcb382`) | A test with a million buckets: bytes of header for a record | 8 | under 2.5 |
| With 32,768 shards, a sender's buffers left the cache. It now sorts by destination first (`b12b64c`) | Cutting 0.8 Gbases under the plan of 16 Gb, on a busy machine. With 512 shards it takes 1.8 s | 5.2 to 5.9 s | 2.9 s |

## Steps and waiting

- **One hop.** The rule now counts the links on each host, so separate hosts send directly however many they are
  ([routing.md](routing.md)). Teams of over 100 still reduce along a square grid.
- **End marks add up the bytes of their step,** so no reduction follows a round of gluing or a hop of the walks.
- **Longer pieces of split minimizers.** A walk through a satellite took an exchange for every k-mer. From k = 63 and up to 256
  nodes, five junctions now stay together. On `skew` at k = 83 with 400 owners that also saved a third of the bytes, but the busiest
  owner went from 1.34 times the mean to 1.74. With 512 owners even three gave 2.08 on `hot`, hence the limit.
- **Slow hosts get less of every shuffle.** Counting speed sets the team's [shares](../crates/exchange/src/shares.rs) of the hashes.
  The trial before the scatter had picked two hosts that were not slow, and missed the three that were slow in every later phase,
  so it now takes the best of three parts. The gain from either was not isolated.
- **Lost packets.** Several times in a job on 64 hosts, one node gets the last frame of a step 0.2 to 0.4 s late, which looks
  like a time-out of TCP. Its least time-out is now 20 ms, where the kernel allows it, and CUBIC replaces BBR. The same settings, made
  for the whole system, took a job on 48 hosts with a lossy network from over 60 s to 46. On 64 sound hosts, three to five stalls
  remain, of about 1 s together, and their cause is not known.

## What did not help

| Tried, on `plant` at 20 Mb and k = 83 | Counting, s | As it is |
|---|---|---|
| The longest records first, so that the others overlap fewer runs (`7caa3e9`) | 3.0, 3.1 | 2.9, 3.1 |
| Sorting by partition before merging equal records | 3.3, 4.5 | 3.6, 4.1 |
| Not merging them at all | 4.5, 5.1 | 3.6, 4.1 |

Nor did these, in turns on one set of 64 hosts, whose exchange alone moved 250 MB a second. All five runs had one checksum.

| | Job, s | Scatter, s |
|---|---|---|
| As it is | 42.1, 42.3 | 6.5, 6.5 |
| Send buffers of 256 KiB in the kernel, to keep the queues short | 45.6 | 6.2 |
| Workers at a lower priority than the threads that serve the network | 42.8 | 6.1 |
| Both | 42.2 | 6.1 |

So the scatter takes 1.7 times as long as its bytes need. Our guess is that the slowest host's cores are full with receiving, and
hold up every sender.

**Counting while sending was not built** ([it was later](counting-while-sending.md)). The median host has about 1.5 cores to spare in the scatter. But the slowest needs
about 9.5 s of all its cores for the scatter, its tunnel and counting, which now take 11.3, and a second wave costs another scan.

## On one machine

32 idle cores, with all the other changes of that hour, against `8f81d83`. `plant` at 100 Mb on 8 nodes took 5.9 and 6.5 s, and 146 and
157 CPU seconds, against 6.3 to 8.0 and 160 to 181. `wheat`, `deep` and `--unitigs` were as before. At 500 Mb from gzip, 1,000 nodes
took 65.7 s against 31.9 on 8, and the largest had 92 MiB.

## What is still weak

- Counting waits for the slowest host: 5.2 s against a median of 3.8. Shards would have to move while they are counted.
- The first hop of the walks indexes every partition, which is a third of cleaning's CPU time.
- On `motif` at k = 41 with 256 owners, the busiest gets four times the mean, with or without the longer pieces.
