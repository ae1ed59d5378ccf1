# Hosts that are just back from a cut make no majority (open)

**Found by.** An independent check of recorded histories, by a model: [records 1461 and 700013](../flagged-histories.md).

**How it showed.** Two of seven hosts of a serving job were cut off, and the other five went on. The two returned, and 2.5 s later three of the five were killed. Four of seven hosts lived, but the job exited with 75.

**Cause.** A team needs a majority of the last team, and the two were not in it yet.

**What no rule of this kind can do.** Take two histories in which hosts 2 to 4 fall silent. In one they are killed. In the other they are cut off, and go on as three of the five.
The other four see the same in both. If they went on in the first, they would in the second, and the job would have split.

| Option | Verdict |
|---|---|
| Demand a majority of all hosts, and not of the last team | It mends this case, and fails a commoner one: seven hosts could then never outlive a fourth loss, however slowly they shrink |
| Take a returning host back at once | It narrows the gap from seconds to a round trip, and does not close it. A link that flaps would cost an epoch each time |

Neither was built.

**Test.** `most_hosts_serve_on_though_some_are_just_back_from_a_cut` is expected to fail.
