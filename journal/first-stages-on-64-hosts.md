# The first stages against the tail, on 64 hosts

**The questions.** On one machine, copies behind the work and the start during ingest show no gain, and the bytes that packing saves cost nothing there. Only separate hosts can show what they are worth.

1. With the full job's load on each host, how long does the job take beside `a0476b4d`, and where does its time go now?
2. Do HiFi and Hi-C run from end to end on separate hosts, within 4 GB each, and what would 16 Gb cost?

64 hosts are the fewest on which small exchanges are relayed as they are on 240.
