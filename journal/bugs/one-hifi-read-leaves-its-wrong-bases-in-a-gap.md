# One HiFi read leaves its wrong bases in a gap (open)

**Found by.** The developer of the rules, a model.

**How it showed.** Sixty equal copies of a repeat were each spanned by one read with 0.2% of substitutions. Of their 362 wrong bases, 242 stayed, all in lower case.

**Cause.** No tile may change a base of a read that has under about 0.3% of errors. The depth of the repeat does not matter. Indels, which are most errors of real HiFi reads, are mended.

**Tried.** Tiles outvote such a read unless one of them agrees with it. That mends all 242. But where the short reads have a hole, a true base then gives way to that of another copy:

| Cuts a Mb in 3 to 6 Mb, with 5x of long reads | HiFi | With the trial | Nanopore | With the trial |
|---|---|---|---|---|
| `wheat` with deep repeats | 1.0 | 0.7 | 80 | 80 |
| Inbred `plant` at 40x | 2.4 | 2.4 | 24.5 | 22.9 |
| At 18x | 5.6 | 4.0 | 64 | 62 |
| At 13x | 6.4 | 8.6 | 113 | 118 |
| With strong GC bias | 8.2 | 10.9 | 106 | 116 |
| Heterozygous, at 20x | 15.3 | 15.3 | 97 | 103 |

In both cases every tile differs from the read in one base, and no tile agrees. So the rule applies only with [`--haplotypes keep`](haplotypes-keep-leaves-out-many-alleles.md#with-hifi-reads), where far more gaps have one read.

[The script](../../tests/known/genomes/one-hifi-read-leaves-its-wrong-bases-in-a-gap.py) is expected to fail.
