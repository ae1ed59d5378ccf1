# Sixteen gigabases, with piles and long reads

## A first trial on 64 hosts

**The questions.** The piles, the measuring, the search of the contigs and the long reads have never met more than 2.56 Gb. Does any of them break or crawl at 16 Gb? Those reads are 350 GB of gzip, which
no one machine of ours can hold. And which of the 257 steps take the time [on separate hosts](sixty-four-hosts.md)? On one machine no step waits for a network.
The fewest hosts of 16 GB that hold the job in memory are about 48, and the aim for the steps is set for 64, so one set of 64 hosts answers both.

**The answer.** Nothing broke. This is `50139cd7` without link-time optimisation, on virtual hosts of 4 cores. Some lacked AVX-512, and those set the pace.

| `plant` at 40x, 0.5% heterozygous | Seconds | CPU s | Most memory of a host | Estimated size | N50 |
|---|---|---|---|---|---|
| 2.56 Gb, seed 9201 | 43.9 | | | 2.55 Gb | 19.0 kb |
| 16 Gb with 5x HiFi, seed 9202 | 325 | 31,900 | 10.7 GB | 16.1 Gb | 602 kb |

Without the 65 s from `span` to `publish`, the large job took 5.9 times as long for 6.25 times the reads. No step grew out of proportion. The N50 with long reads is about half of what it is at 20 Mb.
Its contigs were **not** compared with the genome: `simulate --verify-contigs` had not finished 20 of them within the minute that I gave it.

## The full job on 240 hosts

**The questions.** Does the job take 60 s on 240 hosts of 4 cores, and what do a lost host and a lost rack cost there? Each step waits for the slowest of the hosts, so fewer cannot say. And have
[the revised shares](what-64-hosts-wait-for.md) and the faster kernels halved the time of `4f0f696` on 64 hosts? One machine has no slow hosts. Each set is held only for its own runs.
