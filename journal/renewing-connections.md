# A stalled connection no longer ends the epoch

**The problem.** In a job of 94 Gb on 240 hosts, one connection between two sound hosts delivered nothing for 8.8 s. The pings queue in the same stream, so the link counted as
lost. No host was dropped, but the new epoch cost 55 s. No TCP counters had been kept, so the cause is a guess: backing off after drops at an overloaded receiver.

**What there is now.** Either end [dials again](../crates/exchange/src/renewal/mod.rs), and both write again the frames that the other lacks. The calls that carry batches, checkpoints
and tasks [are sent again](../crates/cluster/src/rpc/persistent.rs) on a new connection too. Each event is logged with the kernel's figures, and those of links are in `run.json`.

| Six processes in a network namespace, all connections between two of them | `a0476b4d` | Now |
|---|---|---|
| All their packets dropped for good, by `nft` | A new epoch after 4.4 s | The link is replaced after 1.2 s, and the connection for calls 1 s after its next use. The same epoch |
| Reset | A new epoch | Replaced after 34 ms. The same epoch |

These are single runs on a busy machine, with the same contigs. The simulator has no kernel's view, and there a stall is noticed by its silence, within 2 s.
That way takes a quarter of the link's time-out and a second, so 3.2 s on 240 hosts. It is needed only where something other than TCP stalls, such as a proxy.

## What a stall of 10 s costs

**About a second, and no epoch.** Eight hosts in a network namespace, each held to 0.34 cores by a cgroup, assembled `plant` at 60 Mb (seed 7913). All packets of the open connections between two of them were dropped for 10 s.
The build is from just before `033bf1be`, and the machine was busy.

| The stall begins in | The link is replaced after | The job takes |
|---|---|---|
| No stall | | 26.6, 27.0, 27.9 s |
| The scatter | 1.4 s | 28.1 |
| Counting | 1.0 s | 29.2 |
| Cleaning | 1.2 s | 28.4 |

That is 1.1 to 2.2 s over the median, where the aim is under 3. A fourth job ended before its stall did, and its steps took 26.3 s, as calm ones do. It has not been timed on separate hosts.

## How to keep the frames

| Option | Why it was or was not chosen |
|---|---|
| Only wait longer, and cap TCP's back-off with `TCP_RTO_MAX_MS` | It keeps the epoch, but a stall of 10 s still costs 10, and a reset is not covered. With a new connection after one second the cap has nothing left to do. Waiting stayed as the fallback. The cap [came later](cheap-losses.md), for starved hosts |
| A frame holds its part of the send budget until it is acknowledged | It needs no memory, and renewing would always be possible. But the budget is 8 MB on 64 hosts and 30 MB on 240, while the kernel holds 64 MB more. So far less could be under way, and acknowledgements would need frames of their own and an argument against deadlock. Not built |
| Keep the ciphertext that the kernel has not had acknowledged | It is the least to keep, but lies below what the simulator replaces. Not built |
| **Keep frames in a 24th of the pool, and forget the oldest** | Acknowledgements ride in each header, and nothing ever waits for them. The frames that matter are the newest, since the older ones are in the peer's kernel. If too little was kept, a stall is waited out for up to four time-outs while the peer answers, and a reset ends the epoch |

A large message that a thread writes directly is now copied once. Nodes that all share one host keep nothing. [With 32 hosts](cheap-small-steps.md#what-was-built) no cost in time shows, and the largest node takes 148 MiB for 136.

## Pledges

Between its consent to a new connection and the move, an end still writes on the old one, and [must not forget those frames](hifi-and-hi-c-on-64-hosts.md#the-false-alarm). At first such a link could keep 6 MB whatever the others had.
That broke `--memory`. A pledge lasts for up to a time-out if the new connection stalls, and all links of a node have one at once if its own network has stalled. So 63 links could keep 378 MiB where a pool of 3.5 GiB had granted 149 (calculated).

Now an eighth of the grant is kept free for links with a pledge, and no link goes beyond the grant. In a test, 16 pledged links that are each given 6 MiB keep the 1 MiB of their grant, and 4 KiB each.

| Not taken | Why not |
|---|---|
| Reserving 6 MB in the pool for each pledge | The pool may have to spill for that, on the task that watches all links. A pool at its least has 4 MB, and could renew nothing |
| Stopping a pledged link that has no room | It silences a sound link whenever the new connection stalls |

The price is that a pledge can run out. With that pool, three links can write their whole 6 MB during the round trip. If more do, a move may find frames gone, which costs an epoch.

## Noticing

Pinging every link each half second would cost 480 frames a second on each of 240 hosts. The sender's kernel already knows: `TCP_INFO` shows that the same packet has timed out several times, which
a receiver that is merely slow does not cause. One task reads that for all links four times a second.

## What went wrong on the way

- **A link that stalled before its first frame was never renewed,** since a peer is silent until it has all its links. That excuse now ends with the team's first step.
- **A request for tasks was refused if it came twice,** which ended the epoch whenever the answer was lost. The owner now remembers its last answer to each partner.
- **A `Sync` that is sent again could reach a later process of the node,** which has lost what the first was sent. It now names its epoch.
- **A new connection that stalled in its greeting** kept the link from trying again until its time was up. Another is now dialled after a quarter of that.
- **Counting the time of a stall against its link** (`6d524d06`) was undone. Two stalls of 2 s on one link of a lossy host had its sound end left out, in seed 9911881. So frames that are written again get new stamps.
  Sick hosts are found as before: of 200 seeds with one, 2 missed their limits without renewing and 1 with it, and of 80 with a lossy host, none in either.
- **A path that loses only large packets** lets new connections be made for ever. A link fails if two in a row bring no new frame.
- When a team is replaced, all links break at once. Dialling them all would double the handshakes of a new epoch, so one is tried first.

## Limits

- With 1,000 hosts of 4 GB a link is sure of only 80 kB, and the kernel may hold three times that. A stall in one of the largest steps may then have to be waited out (by reading).
- A new connection has the kernel's own send buffer, and not its share of the bounded ones.
- Nobody is blamed for a stall that a new connection ends. So a host whose connections keep stalling stays in the team, at a second or two each time (by reading).
- If no new connection can be made between two hosts either, their link is broken as before, and one of them is left out.
