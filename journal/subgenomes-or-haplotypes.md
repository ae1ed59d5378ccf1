# Subgenomes or haplotypes

**The profile that is described here is gone.** [A simple guess and its check](early-guess.md) have replaced it.

## The problem

At `9a3407d` the [profile](right-peak.md) looked for a second copy of the genome only above the peak with the most k-mers. If
subgenomes share over two thirds of their 31-mers, that peak is the shared one. The genome was then taken for a diploid, with no
warning, and no reading of the spectrum had the size that `--genome-size` gave. A hexaploid was read at twice the depth of one
copy, which is the depth of nothing.

## What is built

`profile/copies.rs` also fits two, three and four copies below the shared peak. Each fit is a
reading that a given size can choose. Without a size, the divergence decides. It is measured by the k-mers that the copies do not share,
and by the pairs of k-mers that differ in one base. The square of the first over the second is near the mean divergence, however
uneven that is: 1.6% to 2.1% for tetraploids at 2%, where the first alone gives 0.65% to 1.9%.

| Question | Tried first | What it gave | Kept |
|---|---|---|---|
| How many copies share the peak? | The best fit, with a penalty for each copy | The rice hybrid at 20x had four, and four times its size | More than two need a lowest peak of their own, and pairs that share their reads unevenly |
| Do the copies have alleles, so that they cannot be haplotypes? | Yes, if the fit has a peak for them | With strong GC bias, `plant` at 1% was read at twice its size | That peak must stand above a valley |
| Which reading has the given size? | The nearest of those that agree with it | A size a quarter too high doubled a diploid whose estimate was a tenth too low | The nearest of all, if it agrees |

## What the reads cannot decide

Sequence that only one haplotype has looks like a stretch of dense differences. The tetraploids here are simulated, with the rate of each 2 kb
drawn from a gamma distribution. The lower its *shape*, the more uneven they are.

| Sample | Divergence by k-mers | By pairs | Pairs that differ in two bases, for each that differs in one |
|---|---|---|---|
| The rice hybrid, a diploid | 1.12% | 0.61% | 0.21 |
| A tetraploid, 2% apart, shape 0.3 | 1.12% | 0.66% | 0.21 |
| The same, shape 0.5 | 1.31% | 0.92% | 0.20 |

Only the few k-mers that differ in five bases or more tell the first two apart, and those come from indels, which a real tetraploid has too. So
the line is at 1.25% by k-mers, and both sides of it get the warning. The hybrid stayed below it in 21 samples from 14x to 100x.

## The sweep

The rules were made on about 700 samples. These are 400 others, of 1.2 Mb each, drawn afterwards: 10x to 100x, 0.1% to 1% errors, up to 70%
repeats, and subgenomes up to 0.5% heterozygous. Each cell gives `9a3407d`, then now. A size is right within about a sixth. `evaluate` judged
each true genome twice, at k=17 and k=23, from an eighth of the k-mers. It is right if its size is, and under a tenth is called duplicated.

| Genome | Samples | Right size | Wrong, with the warning | Wrong, without | Right with the true size given | `evaluate` right |
|---|---|---|---|---|---|---|
| Diploid, up to 0.5% | 46 | 46, 46 | 0, 0 | 0, 0 | 46, 46 | 92, 92 |
| Diploid, 0.8% to 1.3% | 38 | 38, 38 | 0, 0 | 0, 0 | 38, 38 | 76, 76 |
| Diploid, 2% | 18 | 11, 2 | 7, 16 | 0, 0 | 18, 18 | 36, 35 |
| Two subgenomes, 0.5% to 1% | 43 | 0, 1 | 0, 1 | 43, 41 | 13, 43 | 0, 27 |
| Two, 1.3% to 1.6% | 24 | 9, 12 | 6, 11 | 9, 1 | 17, 24 | 3, 48 |
| Two, 2% to 5%, even or shape 1 to 2 | 52 | 52, 52 | 0, 0 | 0, 0 | 52, 52 | 82, 104 |
| Two, 2% to 5%, shape 0.3 to 0.5 | 29 | 19, 23 | 4, 5 | 6, 1 | 28, 29 | 30, 58 |
| Three or four, 0.5% to 1% | 30 | 0, 0 | 0, 26 | 30, 4 | 9, 23 | 0, 60 |
| Three or four, 1.3% to 1.6% | 40 | 19, 28 | 1, 12 | 20, 0 | 24, 40 | 10, 80 |
| Three or four, 2% to 5%, even or shape 1 to 2 | 47 | 47, 47 | 0, 0 | 0, 0 | 47, 47 | 78, 94 |
| Three or four, 2% to 5%, shape 0.3 to 0.5 | 33 | 29, 32 | 0, 1 | 4, 0 | 33, 33 | 41, 66 |

A diploid at 2% has the reads of a tetraploid at 2%, so its row must lose what theirs gain. Two subgenomes up to 1% apart have the reads of an ordinary
diploid, and get no warning. Ten of the 38 diploids from 0.8% to 1.3% now get it. The completeness of the inbred genomes was at least 95% in
all 380 evaluations, against 371.

## The contigs

They are the same bytes as at `9a3407d` for the rice hybrid at 40x, the three samples of real reads, two haplotypes of *A. arenosa*, an
allotetraploid of *A. thaliana* and *A. arenosa*, 20 Mb of `wheat`, `plant` at 0.5% and 1%, and three deep or noisy samples of `wheat`.

| Sample | Before | Now |
|---|---|---|
| A tetraploid, 3% apart, shape 0.3: genome covered, cuts a Mb, N50 | 52%, 545, 45,027 | 88%, 1.7, 3,487 |
| A hexaploid, 2% apart, shape 0.3: the same | 39%, 258, 7,284 | 75%, 2.0, 2,833 |
| The rice hybrid at 100x, whose k is now held to 99 instead of 111: bases, N50 | 2,075,904, 29,882 | 2,061,432, 38,675 |

The contigs of the polyploids are short because they end at each stretch that the subgenomes share. The long ones were mosaics.

## The second sweep

The first left [samples that a given size did not settle](bugs/genome-size-does-not-settle-close-heterozygous-subgenomes.md), and
[some with no warning or a false one](bugs/very-uneven-subgenomes-are-collapsed.md). Those rules were made on 600 samples of 600 kb. These are the profiles of
230 others: one to four subgenomes, 0.5% to 4% apart, down to shape 0.1, up to 0.8% heterozygous, 10x to 40x for each subgenome, and 0.1% to 0.5% errors.
A size is right from 0.8 to 1.25 times the truth.

| Samples | Before | Now |
|---|---|---|
| A wrong size and no warning of doubt, except for two subgenomes under 1.4% apart | 13 | 3 |
| Three or four subgenomes from 2% on are collapsed | 4 | 2 |
| Two are | 9 | 9 |
| The profile's size is wrong although the true one was given | 15 | 3 |
| It is wrong if 0.8 or 1.25 times the true one is given | 25 | 22 |
| Twice the true size of a polyploid is accepted | 15 | 32 |
| Three times that of a diploid is | 3 | 3 |
| A diploid is wrong, or draws the warning | 0 | 0 |

Of 70 more with a contaminant at 15% to 50% of the shared depth, one diploid was wrong both before and now, and 8 draw the warning of doubt, against 5.

## The third sweep

This added up to 60% repeats, a depth that varies by up to 20%, organelles, and contaminants at 15% or 40% of one subgenome's depth. Its copies have 200 to 500 kb, and its diploids are up to 1.3% heterozygous. The rules for
[a rough size](bugs/rough-size-miscounts-close-heterozygous-subgenomes.md) and for [wide peaks](bugs/close-subgenomes-get-a-wrong-size-in-silence.md) were made on 700 such samples. These are 300 others, of which 86 are diploid.

| Samples | Before | Now |
|---|---|---|
| A polyploid has a wrong size and no warning of doubt, except for two subgenomes under 1.4% apart | 3 | 2 |
| Three or four subgenomes from 2% on get under two thirds of their size | 3 | 2 |
| Two do | 3 | 4 |
| A polyploid's profile is wrong although its true size was given | 12 | 7 |
| It is wrong with 0.9 or 1.1 times that size | 19, 10 | 6, 6 |
| With 0.8 or 1.25 times | 29, 16 | 12, 8 |
| With 0.75 times | 46 | 24 |
| Twice the true size of a polyploid is accepted | 57 | 51 |
| A diploid has a wrong size | 6 | 5 |
| A diploid without a contaminant draws the warning | 14 | 14 |
| A contaminant is named that is not there | 0 | 0 |

The rice hybrid and the three samples of real pairs have the same estimates as before, and the hybrid is still written once with 0.75, 1 and 1.25 times its size.

## The fourth sweep

These are profiles of fresh samples like those of the third, with more uneven coverage, and with GC bias in two fifths of those that are not made for their contaminant. The rules were made on 1,100 others, but two were dropped and the pairs of repeats were added after these had been seen. A depth is wrong outside 0.8 to 1.25 times the truth.

| Samples | Before | Now |
|---|---|---|
| Of 200 diploids with a contaminant at 30% to 55% of their depth, the size is wrong | 107 | 71 |
| It is, and the profile has no doubt and no contaminant | 45 | 9 |
| The depth is wrong although the true size was given | 38 | 3 |
| Of 200 clean diploids, the size is wrong | 26 | 26 |
| A contaminant is named. In all five, 15% of each haplotype is its own | 0 | 5 |
| Of 150 triploids and autotetraploids up to 1% apart, all copies are kept | 14 | 14 |
| Of 400 polyploids from 0.5% to 4% apart, the size is wrong | 181 | 161 |
| It is, and the profile has no doubt, except for two subgenomes under 1.4% apart | 12 | 10 |
| The depth is wrong or unknown although the true size was given | 20 | 10 |
| It is with 0.8 or 1.2 times that size | 18, 25 | 16, 18 |
| The true size fits no peak | 4 | 0 |

The rule that set a contaminant apart without a given size [has since been undone](bugs/uneven-coverage-is-set-apart-as-a-contaminant.md). It bears on the first five rows, and the sweep was not repeated.

## Where it is wrong

- [Some polyploids](bugs/some-polyploids-are-still-miscounted.md) are still miscounted, and [contaminants near half of the depth](bugs/contaminant-near-half-depth-counts-as-genome.md) are counted as genome.
- In the second sweep, one octoploid that is 3.7% apart was said to have 3% of contamination. That was not seen again in the 1,000 samples of the third, nor in 27 more such octoploids, and nothing was changed for it.
