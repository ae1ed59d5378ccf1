# Regrouping, slow spells and losses, on 64 hosts

**The questions.** Do regrouping, copies at leisure and shares that follow slow spells make the job faster on separate hosts, where bytes cost CPU time? What does a lost host cost at ten moments? Do 16 Gb of HiFi reads fit hosts of 4 GB, and are those contigs right?

## The first trial

The hosts were calmer and faster than [the last ones](first-stages-on-64-hosts.md). The sample is `plant` at 4,267 Mb and 40x, with seed 27025, and the builds ran in turn. The runs of `9d3bc7ae` are `spells-064-*` and `regrouped-064-*` in `bench/results`, and all gave the same contigs.

| Build | Seconds | Limit | CPU seconds | Bytes a base | Tail |
|---|---|---|---|---|---|
| `a0476b4d` | 51.9 | | 4,700 | 1.80 | |
| `9d3bc7ae` | 46.7, 49.8 | 24.4, 23.8 | 4,910, 4,860 | 1.83 | 7.2, 9.6 |
| The same with `--regroup`, which had no early start yet | 48.6, 50.1 | 25.2, 24.1 | 5,230, 5,080 | 1.57 | 9.8, 11.6 |

Regrouping saved each host 720 MB, and cost it 4 more CPU seconds, so the two tied. Cleaning and indexing no longer waited for copies, but for half a second before the reads were placed.
This sample needs 39 steps for the passes of cleaning, where another needed 21. The last 24 of them took 0.3 s together.
