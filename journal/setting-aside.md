# Setting sequence aside, and cleaning by the one test

The first two sections were written afterwards, from the commits 19750702 and 9e5e5449 and their code. The options that were tried for those were not recorded.
All figures from "What the first full check found" on were measured for this entry.

## Setting aside

At `4f0f696`, leaving the graph mostly meant deletion. Merged alleles, short unitigs and what only the first round had were in no file, so a wrong ploidy lost sequence: 17% of a
tetraploid beside a plastid. Each case that was found got a rule of its own, for minor variants, for pieces of deep molecules and for variants that only one side's mates confirmed.

One rule replaces them. Each round keeps its unitigs, and the trusted ones that cleaning takes out. Once the contigs are spelt, a [join by minimizers](../crates/graph/src/contigs/missing.rs) finds the kept k-mers that they lack,
and writes those as alternates. Each kept k-mer enters a checksum where it is found or written.

- **It uses the job's own graphs.** A prototype counted all 31-mers again, which costs a further pass over the reads.
- **It must be a join.** Extensions spell repeats from the reads, so no unitig knows whether a contig has its k-mers.
- **The join skips what a contig visits or the next round was given,** which is nearly everything.

## Cleaning

Cleaning had five ways to judge an error, and a search for *echoes*, the unitigs that resemble a deep molecule. With the last round's threshold they deleted the thin branches that keep subgenomes apart, which made false joins.
Now [`clean.rs`](../crates/rules/src/clean.rs) asks two questions. Only [the one test](strands.md) says whether a unitig may be *deleted*. Whether it *leaves the graph* depends on how faint it is beside another branch, and a mistake there costs no sequence.
Every round takes the low threshold.

The second question still has several cases, since pairs need the thin variants of a repeat as anchors, while the same shape beside a plastid is an error. So the one test has not made cleaning one rule.

## What the first full check found

Six tests failed at 9e5e5449, and fresh samples showed two regressions that no test had.

**Errors were spared as variants.** A branch of about one copy was spared beside a short deep one, even where that is the mean count of an error. That cut circles at 20,000x, and hid the true peak from the check of the guess.

| Spared, in `deep` at 20 Mb | Covered, % | Exact auNG | Cuts a Mb |
|---|---|---|---|
| Any branch of about one copy, as in 9e5e5449 | 90.5 | 12,844 | 8.0 |
| Only where the mean error has under a quarter of one copy | 89.6 | 12,705 | 1.3 |
| None, which would delete the rule | 89.5 | 12,327 | 1.6 |

The second row costs `wheat` at 12x 4% to 9% of its auNG. So the branch's own count is held against four times the mean error instead, which gave 1.3 cuts on another seed and costs thin samples nothing.

**Single reads were cut at every error that two reads share.** Their last rounds have a depth of 4 to 8, so no branch is four times as deep as such an error. Simulated errors seldom recur, and hid this. Now a branch
that was not carried and fails the test loses to any deeper one that was.

| With `--single` | `4f0f696` | 9e5e5449 | Twice as deep | **Deeper** | At any depth |
|---|---|---|---|---|---|
| Real *Pseudomonas*, N50 | 1,461 | 567 | 1,362 | 6,791 | 12,268 |
| Real human | 2,335 | 1,577 | 2,041 | 2,524 | 2,524 |
| Real wheat | 1,204 | 1,097 | 1,255 | 1,419 | 1,517 |
| Hexaploid of 2 Mb at 13x, cuts a Mb | 19.7 | 15.7 | | 21.4 | 23.1 |
| The same at 40x with strong GC bias | 18.1 | 19.9 | | 21.4 | 23.4 |

So thin polyploids pay with a few more false joins. With pairs the rule gained nothing, since they extend through such a fork, and it added up to a cut for each Mb. It is off there.

Short dead ends were also left out of the contigs of single reads, even if an earlier round had carried them. Only 61% of a hexaploid's thin stretches were in the contigs. Keeping them gives over 70% again. It also wrote
four errors of a circle as contigs, which had been carried as islands, so an island that fails the test is no longer carried. I first blamed the test for deleting carried branches, but exempting those changed nothing.

**A substitution on one strand in an eleventh of a circle's reads became a contig.** Such a branch was faint only from a sixteenth. An eighth for every lopsided branch lost the ends of a linear plasmid and cut a noisy one, so it holds only for exactly k k-mers.

**Three smaller ones.**

- A hexaploid's true size fitted no depth, because the peak of one copy had run into that of its alleles. A third and a quarter of the graph's own depth are now tried too.
- Below 25x the heterozygosity is up to a third too low, so the doubt of ploidy begins at 0.65% there, instead of 0.9%. The sample that showed this measures 0.69%.
- A minor strain that differs in only a few stretches was not named, since the warning needed variants at one base in 2,000. It now needs only that they outnumber errors and alleles beyond chance. Nine of ten such phages are named, and
  none of 58 samples without a second strain. Single reads of it still give several contigs: at 10x the minor branch looks like a thinly read subgenome.

## On three unused seeds

These are of 23295e47. Each seed has 48 small, awkward samples and ten ordinary ones of 20 Mb, all from the yardstick.

| Small samples | Aim | Seed 62 | 63 | 64 |
|---|---|---|---|---|
| Well-read 31-mers in no file, in a million | 50 | 9 | 4 | 4 |
| The same of alleles | 250 | 101 | 57 | 217 |
| False 31-mers in the alternates | 10,000 | 2,001 | 2,742 | 4,205 |
| In the contigs | 400 | 277 | 350 | 270 |
| Sizes within a tenth | 41 | 48 | 45 | 45 |
| Sound assemblies | 47 | 48 | 47 | 48 |

Of the 30 ordinary samples, 28 hold every floor. All their sizes and heterozygosities are within the aims, and none draws a false warning. The sizes are 0.98 to 1.01 of the truth, and 0.94 to 0.97 with strong GC bias,
which gives 10 to 16 cuts a Mb where 21 to 34 are allowed. The misses follow, with one of a seed that was run an edit earlier.

| | Floor | Now | `4f0f696` |
|---|---|---|---|
| `deep`, seed 62: exact auNG | 12,000 | 11,716 | 11,581 |
| `outbred`, seed 64: covered, % | 91 | 90.4 | 90.1 |
| Inbred `plant`, seed 61: covered, % | 96.7 | 96.5 | 96.8 |

Only the last is a loss. Its contigs have about 38 kb less of the satellites, 7 kb more of unique sequence, and 0.5 cuts a Mb for 1.2.

From real pairs, the N50 is 100,166 for the human and 55,507 for *Pseudomonas*, as before. The wheat is covered to 92.0%, against 92.4%.

**What still goes wrong.** Three subgenomes that are 1.0% to 1.3% apart are collapsed, as documented, but their size is then 0.37 to 0.56 of the whole, and so fits neither reading. A diploid of 1.4% at 19x beside a
contaminant was written twice, though its size was given. The size at 1.5 Gb has not been measured again since cleaning changed.

## Lines, without tests

| | `4f0f696` | Now |
|---|---|---|
| Errors and setting aside: `clean`, `echoes`, `misreads`, `thresholds`, `alternates`; now also `coverage`, `trusted`, `evaluation/errors` | 911 | 671 |
| Depth and figures: `profile/`, `sampler`, `deep_reads`, `peak`, `sample`; now also `guess`, `depths`, `check`, `measure/`, `evaluation/genome` | 1,894 | 1,637 |
| Their warnings in `report`: `assess`, `estimate`, `measurements`, `sample_warnings`, `discrepancies`, `meaning`; now also `sampled_kmers` | 1,110 | 845 |
| **The rules and their warnings** | **3,915** | **3,153** |
| Carrying them out in `graph`: `clean/`; now also `kept`, `contigs/missing` | 909 | 1,177 |
