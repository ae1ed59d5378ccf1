# Sixteen gigabases, with piles and long reads

## A first trial on 64 hosts

**The questions.** The piles, the measuring, the search of the contigs and the long reads have never met more than 2.56 Gb. Does any of them break or crawl at 16 Gb? Those reads are 350 GB of gzip, which
no one machine of ours can hold. And which of the 257 steps take the time [on separate hosts](sixty-four-hosts.md)? On one machine no step waits for a network.
The fewest hosts of 16 GB that hold the job in memory are about 48, and the aim for the steps is set for 64, so one set of 64 hosts answers both.
