# What 240 hosts wait for

**The problem.** [The full job](sixteen-gigabases-again.md) takes 78 s where the aim is 60. In its trace the median host has read its files after 6.7 s, and the last after 15.6.
The ten latest were two hosts and exactly their eight partners on the ring.

**The questions for 64 hosts.** Does ingest end sooner if a partner that is behind loses its turn for a copy? And do the piles, if idle hosts take over batches in their first exchange?
One machine has no slow hosts but those that we make, so it cannot say what real ones gain.
