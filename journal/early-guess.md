# Guessing the depth of one copy, and checking it by the graph

The check has been replaced by [a model that admits a second genome](two-genomes.md).

## The problem

At `4f0f696` one depth was read off the sampled spectrum before anything was assembled, and never corrected. Each sample that it got
wrong had added a rule: a mixture of nine components, pairs of variants, foreign and unrelated peaks, the shares of subgenomes, and up to two more passes over
the reads for deep molecules. Those passes took a fifth to a half of a job, and were skipped above 34 Gbases. The rules had 2,112 lines
(`profile/`, `sampler.rs`, `deep_reads.rs`, `series.rs`, `sample.rs`, `peak.rs`). They now have about 820.

## What is there now

1. **The guess** ([`guess.rs`](../crates/rules/src/guess.rs)) is the depth that most sampled 31-mers have, or twice that if those are alleles.
2. **The check** ([`check.rs`](../crates/rules/src/check.rs)) sees the depths of the last graph's unitigs, in three classes of length. They ride on the survey that the pairs make anyway.
3. **The correction** (`Series::corrected`) builds the graph again if the two differ by 1.4 times.

The second graph is built inside the stage that checks the first, and saved under that stage's key. So no verdict has to be recorded, and the stage is as pure as
any other. An unchanged first round is found in its checkpoint. The table is kept if k and the threshold stay, for which the threshold had to become part of its
subject. A fault in the second graph repeats the first one's last round too. Recording the verdict would save that, but adds a second chain that replaces the first one's checkpoints.

## How it was measured

Samples of 600 kb were drawn at random: bacteria, diploids, tetraploids and hexaploids at 12x to 80x, with uneven coverage, arrays, deep circles and contaminants. In
the *usual* ones a contaminant has at most 40% of the genome's length. In the *hard* ones it has 40% to 100% if it is thin, and the heterozygosity is 0.3% to 0.8%. The spectra and the
unitigs' depths were saved once, and the rules were tried on those. A depth is wrong if it is a quarter from the truth; copies at 1% to 2% may be read either way.

| Wrong depths | Of 433 usual samples | Of 168 hard ones |
|---|---|---|
| The profile of `4f0f696` | 8 | 39 |
| The fullest peak of the sample alone | 4 | 43 |
| With the check | 2 | 16 |
| With a check that ignores the lengths of unitigs | 4 | 33 |

So the few lines of the guess do as well as the whole profile did. About one usual sample in 70 is built twice, besides those whose given size overrules the guess.

## Wrong guesses and options not taken

| Idea | What it gave |
|---|---|
| Always taking the graph's own depth | At the last k one copy has about 10x, and its peak and that of its alleles run into one. In a plant of 0.5% at 13x, that lies at 0.75 of the true depth. So the graph only chooses among peaks |
| Connected parts of the graph, as a prototype had | Not built. They need a distributed step of many rounds in every job. Long unitigs tell a contaminant from a genome that its copies cut, and need none |
| Judging two copies in the graph by the guess's 1.4% | A great k sees fewer of the differences that crowd together, and 2 of 260 polyploids were collapsed against a right guess. With 1.1% or 0.9%, none was |
| Unitigs of 2,000 k-mers as long | Stretches of 2 kb in which subgenomes differ densely passed for a contaminant. 4,000 does as well on the hard samples |
| Counting a thin peak's k-mers in full, though chance widens it | Wrong guesses rose from 8 to 16 of 500, and a diploid of 1% became a tetraploid |
| The fullest peak with no allowance for repeats | Only the new allele of a repeat is thin, so plants of 1.0% to 1.2% passed for tetraploids. Allowing for that, as `9a3407d` did, also cut wrong guesses from 4 to 1 of 373. K-mers of over 50 copies are left out of it, or a plastid would hide a tetraploid |
| Doubting any guess at the depth of long unitigs | It mends 1 of 500 usual samples and 5 of 190 hard ones. But a diploid's homozygous stretches are long too, and would draw both haplotypes into the contigs |
| Ranking short and long unitigs by their k-mers alone | 30 wrong hard samples instead of 14 |

**A given size** chooses the depth whose size is nearest, among multiples of the graph's own and its thinner peaks. Counting every unitig's reads let a plastid
make up for a whole subgenome. Now a deep unitig of k/2 k-mers or more counts once, and so does a long one in a genome that is cut into short ones. Of about 490 usual samples, the true size gives
a wrong depth for 1 or 2, a size that is 15% too great for 8, and one that is 15% too small for 20. Most of those have a deep contaminant, or peaks that run together.

**What got worse.** Two subgenomes that are 2.5% apart but have two thirds of their 31-mers in common are now taken for haplotypes, and so are three that differ in only a tenth of
their length. A hybrid of rice gives such reads too. The doubt is stated, the size settles it, and the other copy is in the alternates. At 5x the last k is 29 instead of 31, which covers 31% of a wheat
instead of 39%. A molecule that is read alone at over 16,000x is not in the sample, so its completeness is unknown.

## Alleles

The variants at half of a copy's depth were counted without regard to GC, so inbred plants with a bias were collapsed. With corrected depths, an inbred one of 6 Mb has 171 such variants beside 2,031, instead of 626
beside 1,631. A few alleles are now looked for only if they make a shoulder on the slope that chance gives.

| Inbred plant, 6 Mb | Covered | Exact auNG | Cuts for each Mb |
|---|---|---|---|
| `--gc-bias 6`, before and now | 94.7%, 95.5% | 12,970, 14,654 | 12.4, 7.9 |
| Tagmented, before and now | 86.9%, 88.1% | 2,696, 2,890 | 31.5, 27.1 |

Eight such variants were enough, so eleven in the repeats of its thinner half made a bacterium heterozygous, and 63 kb of it an alternate. It now takes one in 30,000 k-mers.

Asking less evidence below 9x doubled the auNG of a heterozygous plant at 13x, for 30 cuts instead of 21. But it gave 612 cuts instead of 165 at 5x, and took 3 points from real wheat, so it was undone.

## The choice of k

The coverage at each k follows from the exact number of k-mers, and so from all lengths. Only the mean number of k-mers in a read had counted reads that have none, which made it zero for 2x150 beside 2x50.

A mate that is shorter than k places no read. The mean length of each mate cannot tell that from a second library of short pairs, which must not hold k back. So there are two
histograms, of the shorter and of the longer mates, and k must leave both mates to half of the pairs that have one. For an inbred plant of 3 Mb at 50x:

| Second mates | Exact auNG by coverage alone | Now |
|---|---|---|
| 90 bases | 20,756 at k=87 | 21,553 at k=85 |
| From 30 to 90 | 14,272 at k=85 | 15,720 at k=57 |
| 50 | 8,527 at k=85 | 16,180 at k=45 |
| 36 | 4,745 at k=83 | 11,898 at k=33 |

A contaminant passed for alleles, for whose sake k is lowered, and took it from 111 to 49. Only true alleles take a greater share at a greater k, so the heterozygosity is now read at two.

A first round at 31 instead of 25 would write more of the alleles' 31-mers, losing 118 instead of 368 in a million. But it cut the auNG of bacteria with dropouts by 30% to 65%, so it stays 25.

Subgenomes need a greater first k, and were at first known by a quarter as many occurrences at two or three copies as at one. The wide peak of real *Pseudomonas* reads has that too, so they
lost the round at 25, and their N50 fell from 16,404 to 8,818. Now that share must also fall as k grows.
