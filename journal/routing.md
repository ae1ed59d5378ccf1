# Direct sending, two hops, and the send budget

**Since `4119e10` the rule counts the links on each host,** so separate hosts always send directly: a bare exchange on 64 of them
moved 275 to 306 MB a second directly and 172 in two hops ([bytes-before-pairs.md](bytes-before-pairs.md)). The send budget is
128 KiB a link, with no upper limit. The rest of this entry is older.

Both routings are in the code. `--without`, which forced either, is gone, and so is the suite `routing`; the hidden
`--relay` forces two hops. The figures are from
`bench/scale/scale.py routing buffers` on an idle machine of 32 cores, with the yardstick's `wheat` at 100 Mb: single
runs, each equal to the reference.

| Nodes | Wall s, direct | two hops | CPU s, direct | two hops | KiB a message, direct | two hops |
|---|---|---|---|---|---|---|
| 32 | **2.78** | 3.00 | 69 | 76 | 110 | 113 |
| 64 | **3.36** | 3.62 | 89 | 98 | 54 | 57 |
| 128 | 4.87 | **4.38** | 126 | 118 | 46 | 46 |
| 256 | 8.11 | **5.50** | 214 | 150 | 19 | 55 |
| 512, a later commit | 13.6 | **6.16** | 385 | 161 | 7 | 54 |

Each wins somewhere, so the job chooses: direct up to 100 nodes. I did not run 1,000 nodes directly, which takes 499,500
connections against 30,724. Inserts cost 1.15 to 1.20 bytes a k-mer directly. At 1,000 nodes and 500 Mb they cost 2.46
over 1.94 hops, or 1.27 a hop, in messages of 59 KiB.

**That threshold is for nodes that share a machine.** A link costs a handshake and a frame in every step, whatever the
input; a second hop costs by the byte. On 100 separate hosts with 1.6 Gbases each (`bench/results/two-hop-100.json`), the
scatter took 23.4 s in two hops, against 16 to 17 s directly. We guessed that direct sending would still win on 400 such
hosts, and it did not: the job took 55.6 s directly and 50.4 s in two hops, one run each. So the crossover on separate
hosts lies between 100 and 400, and the rule, which does not look at hosts, is at worst a little early.

## The send budget

1,000 nodes in two hops. With 1G the budget never binds, which is the remedy turned off.

| `--send-buffer` | Most held, MiB | KiB a message | Wall s | CPU s |
|---|---|---|---|---|
| 256K | 0.25 | 3.6 | 11.2 | 307 |
| 1M | 1.0 | 6.4 | 10.4 | 280 |
| 4M | 4.0 | 28 | 10.0 | 265 |
| 16M | 9.9 | 107 | 10.1 | 268 |
| 1G | 13.4 | 119 | 10.9 | 293 |

Nothing is gained beyond 4M, so the default is 128 KiB a link or 2 MiB a thread, and at most 16 MiB. That is 7.75 MiB
here. The failure is mild at this size, because a node has only 4 MB of its own to send. What the routing removes is the
larger one: a full frame of 256 KiB for each of 999 peers would be 250 MiB.
