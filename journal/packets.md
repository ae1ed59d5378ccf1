# Packets

**The problem.** The network takes 4 CPU seconds of a host for each GB on 64 hosts, and 6 to 8 on 240, for the same bytes. On 320 hosts, a quiet second with 3,000 small packets took a third of a core.
So a packet may cost as much as tens of kilobytes do. A frame of 64 KiB is two packets where the largest has 60,000 bytes, and each is acknowledged.

**The question for separate hosts.** How much of a host's CPU time in a whole job goes with the number of packets, and which of these save the most: frames that fit a packet, later acknowledgements, no ping after a step, or more relaying? And does `--regroup` pay there?
One machine can count packets, but has no tunnel to pay for them. Teams of 60 hosts of one core have the links and the bytes of the full job for each core.
