# A slow node was left out though the rest lacked a majority

**Found by.** A sweep of the simulator: seed 13005999, traced on a build of `50273b9b`.

**How it showed.** A serving job had two nodes on each of two hosts. On the first, one had a full disk for good, and the other a slow one for half a minute. The job went through 83 epochs, and made no progress for a minute after that disk had recovered.

**Cause.** The slow node was left out whether or not the rest could go on. The job paused, and took both back as suppliers. A supplier that has been sick goes as soon as the reads are saved, so it began again.

**Fix.** No node is left out for being slow unless those that are ready have a majority without it.

**Test.** `a_slow_node_stays_if_the_rest_would_lack_a_majority`.

**Cost.** Such a job runs at the pace of the slow node.
