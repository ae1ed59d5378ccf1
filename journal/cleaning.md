# Cleaning that keeps subgenomes apart

**These rules are gone.** [Cleaning by the one test](setting-aside.md) has replaced them, and the unitigs are now [joined by the pairs](pairs.md). Reads have since been [trimmed](trimming.md), and rescue [walks further](real-reads.md#the-census).

## The problem

The usual rules pop any short bubble and cut any branch that is much weaker than its neighbour. In a polyploid, both
describe real sequence. On `wheat`, Minia at k=95 keeps only 42% of the genome, where 70% can be had (20 Mb, seed 2).

All figures here are for `wheat` at 20 Mb and 40x, seed 1, unless they say otherwise. They come from exact matching of
contigs of 200 bases or more: *fraction* is the percentage of the genome covered, *auNG* the mean length of the
error-free piece that covers a base, and *cuts* the places per megabase where a contig departs from the genome. The
options were switches in a scratch harness around the reference, which was not kept. `bench/run polyploid`
reproduces the rows for what was kept, with `thresh score`.

## One rule

A unitig goes if it has at most 2k k-mers, its mean count is at most a ceiling from the spectrum, and each of its ends
is either dead or beside a unitig more than twice as deep. Tips, bubbles, false connections and islands are its four
cases. It needs no far junctions and no tie-breaks, so a pass is one question to each junction.

| k=95 | Fraction | auNG | Cuts |
|---|---|---|---|
| min-count 2, no rescue, no cleaning | 66.67 | 499 | 0.0 |
| and cleaning with ceiling 3 | 68.13 | 564 | 0.0 |
| and rescue | 68.15 | 567 | 0.9 |
| the same with ceiling 4 | 68.49 | 572 | 0.9 |
| the same with min-count 3 | 68.50 | 572 | 0.0 |
| **kept:** min-count 4 and ceiling about 4, both from the spectrum | 68.50 | 572 | 0.1 |
| limit: unitigs of the true genome | 68.7 | 576 | 0 |

**One pass.** I expected to need three. Three passes removed 65,555, 1 and 0 unitigs at k=95, and two removed 23,810
and 2 at k=127. Even at min-count 1 and k=31, on a bacterium, they removed 120,080, 4 and 0. Commit `bdc9bac` has two.

## Where the cuts came from

With k=95 carried into k=127, rescue raised auNG from 1,053 to 1,328, and cuts from 18.7 to 29.8. I guessed that these
were false joins at repeats, where a gap hides one branch, and tried two remedies. Both failed. Then I classified the
cuts: of 507, only 24 were joins of true k-mers. The rest were in false contigs, mostly of 200 to 253 bases: one wrong
base in a satellite or a transposon with so many copies that several reads share the error.

| Last round at k=127, coverage 5 | Fraction | auNG | Cuts |
|---|---|---|---|
| rescue, no cleaning | 86.13 | 1,328 | 29.8 |
| let bridges end inside a unitig too, to restore hidden branches | 86.04 | 1,279 | 31.7 |
| remove an uncarried branch beside a carried one | 86.20 | 1,375 | 30.1 |
| ceiling 2, sparing unitigs with carried k-mers | 86.22 | 1,386 | 26.3 |
| ceiling 2, sparing none | 86.21 | 1,386 | 18.1 |
| ceiling 3 | 86.17 | 1,390 | 12.3 |
| ceiling 2, or 3.5 beside a rival 20 times as deep | 86.04 | 1,385 | 11.4 |
| ceiling 2; do not write contigs of up to k k-mers with a mean up to 3 | 86.13 | 1,385 | 11.4 |
| the same, up to 3.5 | 85.92 | 1,385 | 8.5 |
| the same, up to 4 | 85.27 | 1,383 | 7.0 |

A higher ceiling also makes false joins (35 instead of 24), since removing a true branch lets a walk through. Leaving a
doubtful contig unwritten makes none, so I kept that, at first with the limit 1.8 above the valley. Knowing which k-mers of a
unitig were carried gained nothing, so unitigs do not record it.

## Doubt follows the rival

That flat limit had a cliff. With 0.5% errors the last round's spectrum often has no valley, and then nothing was
doubted: over 100 cuts. It was also wasteful. Of the short contigs that it left out of `wheat`, 701 were true and 131
false. Listing each contig with its neighbours showed that nearly all false ones have a dead end, or lie beside a
unitig hundreds of times as deep, whose errors they are.

So each end now judges. A contig of up to k k-mers is doubted if its mean is at most the ceiling plus either 1.5, at a
dead end, or its rival's mean times the share of singletons over 2k. That needs no valley, and costs one more question
to the junctions in the last round. The constants were chosen on the first five rows; the others came after.

| Reads | Flat limit | By each end |
|---|---|---|
| `wheat`, 20 Mb, seed 1 | 85.7 / 1,448 / 7.1 | 86.2 / 1,449 / 6.3 |
| `wheat`, 10 Mb, seed 2 | 85.9 / 1,510 / 8.4 | 86.5 / 1,512 / 8.6 |
| `noisy`, 10 Mb, seed 1 | 86.4 / 1,163 / 112 | 85.7 / 1,161 / 26 |
| `noisy`, 10 Mb, seed 2 | 85.6 / 1,149 / 113 | 84.8 / 1,147 / 26 |
| `skew`, 10 Mb, seed 3 | 76.3 / 1,237 / 155 | 76.6 / 1,238 / 130 |
| `wheat`, 20 Mb, seed 2 | 86.3 / 1,521 / 7.6 | 86.8 / 1,522 / 6.9 |
| the same at 20x | 81.8 / 932 / 11.0 | 82.6 / 934 / 9.7 |
| `wheat`, 20 Mb, seed 3 | 87.1 / 1,514 / 6.2 | 87.7 / 1,515 / 6.4 |
| `wheat`, 100 Mb, seed 1 | 84.4 / 1,442 / 5.7 | 85.0 / 1,443 / 4.3 |
| `noisy`, 20 Mb, seed 3 | 85.8 / 1,173 / 40 | 86.1 / 1,174 / 17 |
| `noisy`, 10 Mb, seed 4 | 85.8 / 1,176 / 161 | 85.0 / 1,175 / 29 |
| `skew`, 10 Mb, seed 4 | 73.9 / 1,195 / 267 | 74.3 / 1,196 / 243 |

`-k 95` gives the same bytes on the first row, and the four bacteria the same NG50 on three seeds each. My first margin
for a dead end, 1.0, looked best on `wheat` and `noisy`, and took `skew` from 155 cuts to 209. Leaving doubted contigs
out of what is carried, or removing them from the graph, moved `noisy` by less than 2 cuts and did not help `wheat`. The time is
unchanged: at 20 Mb on 8 threads of a busy machine, 6.3 and 6.5 s against 6.5 and 6.7, and 1.5 and 1.4 for `--unitigs`.

## Rescue

A walk from a dead end takes the heaviest next k-mer, stops at a tie, and counts only if it reaches a facing dead end
within 64 steps. At k=127, limits of 24, 48 and 100 steps scored the same. `bench/quality/rescue.py` counts the
singletons in the final contigs, at 8x, k=31 and min-count 2:

| Genome and reads | True singletons recovered | Added singletons that are true |
|---|---|---|
| *H. pylori*, ART | 61.1% | 96.6% |
| `thresh simulate`, haploid, 2.1 Mb | 61.6% | 97.3% |
| `thresh simulate`, hexaploid, 2.1 Mb | 18.8% | 98.7% |
| `wheat`, 2 Mb | 13.7% | 95.6% |

I take the hexaploid's low share to be gaps that end at a branch rather than at a dead end; I did not classify them.

## Thresholds

The valley is the spectrum's first minimum, and the coverage is the mean of the peak beyond it. Min-count and the
ceiling follow the valley but stay under a third of the coverage. With no peak, both are 2. A test at 2000x caught a
mistake: across a run of empty counts I took the far end as the valley, and chose a min-count of 501.

## What is still weak

- With 0.5% errors there are still 17 to 29 cuts, most of them now in contigs that are otherwise true.
- Adapters are not trimmed. Where many short inserts end at the same place in a satellite, satellite and adapter make
  a well-covered contig that costs several cuts. At 10 Mb, `wheat` had six of them and `skew` 99.
- Two equally weak tips on one junction hold each other in place. This shows at min-count 1.
