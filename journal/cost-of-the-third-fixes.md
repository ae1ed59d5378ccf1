# What the fixes since `714e4fe5` cost

[Each bug's entry](bugs/README.md) has its own cost, and [the changelog](../CHANGELOG.md) has what users must do. [Undoing risky joins](undoing-risky-joins.md#the-result) has the cost in the length of contigs.

Release builds of `714e4fe5` and `e9ee0d50` ran in turn, three times each, on an idle machine of 32 AMD EPYC cores, with no warm-up. Each cell has the median and the range in seconds. The reads are those of

```sh
thresh simulate --profile plant --genome-size 90M --seed 5201 --long-reads hifi --long-coverage 20 --gzip
thresh simulate --profile cereal --genome-size 150M --chromosomes 3 --seed 5202 --coverage 0 --long-reads hifi --long-coverage 25 --hic 10 --gzip
```

| Job | `714e4fe5` | `e9ee0d50` |
|---|---|---|
| Pairs of the plant | 4.76 (4.45 to 5.29) | 4.60 (4.28 to 4.72) |
| Those with its HiFi reads | 7.13 (6.65 to 7.60) | 6.94 (6.86 to 7.25) |
| HiFi of the cereal | 5.71 (5.56 to 5.78) | 5.85 (5.76 to 6.25) |
| `scaffold --hic` of its contigs | 2.65 (2.43 to 2.75) | 2.79 (2.69 to 2.80) |

Pairs cost the same. HiFi and Hi-C were slower in each of the three turns, by 1% to 8% and by 2% to 11%.
We did not check which method the second job chose. [Short reads beside HiFi reads that are assembled by their overlaps](roles-decided-once.md) took nearly twice the CPU time in a single run of 8 Mb.

None of this was measured on separate hosts. There, the wait for [the graph's third copy](bugs/two-hosts-take-the-graph-with-them.md) touches every host.
