# Piles for a heterozygous genome, the last joins of thin samples, and one model for the guess

Scores are genome covered / exact auNG / cuts a Mb, of one run. *Deep*, *genes* and *wheat* are the samples of [thin samples](thin-samples.md).
The commit `9b9c0dde` keeps the trials. The census, the overlaps without a span and the model were scripts, which were not committed.

## The alleles that an awkward set lost

Seed 270133 lost 257 alleles in a million, for 249 with `a0476b4d`. Nearly all of the difference lay in one diploid of 0.6%, in stretches that are read 6 times for each haplotype.
Its alleles cut the graph at k=25 into unitigs that are too short to be carried to k=113. Each is written as an alternate by itself, so the 31-mers across their junctions are in no file. That was so in `a0476b4d` too, where extensions covered a few more of them.

| That diploid, in a million | Lost k-mers | Lost alleles | NG50 |
|---|---|---|---|
| `a0476b4d` | 97 | 1,398 | 50,376 |
| Before | 150 | 1,483 | 50,370 |
| Extensions write dips again | 131 | 1,415 | 50,376 |
| No second strain is set aside | 106 | 1,471 | 50,370 |
| No minor variant is | 150 | 1,483 | 50,370 |
| **[Piles](piles.md) in place of the round at k=25** | **0** | **351** | **80,550** |

I expected to undo one of the new rules, but the round itself is the wrong tool among alleles, as it is among subgenomes.

| The samples that the rule changes: with the round, and with piles | Lost k-mers | Lost alleles | Wrong k-mers | NG50, kb |
|---|---|---|---|---|
| From a heterozygosity of 0.15%: 29 samples of three seeds | 15, 1 | 234, 111 | 309, 140 | 108, 93 |
| From 0.4 sites in a k-mer: 19 samples of five further seeds | 4, 2 | 133, 97 | 201, 161 | 91, 88 |

The first took inbred genomes beside a deep circle for heterozygous, and left two of them under half of their NG50. The second was built, except in thin samples, which get no piles and lost more.
It is a trade: 4% of the NG50 of such samples, and an eighth more junk in their alternates. The real bacteria, HG002 and simulated strains of 17% and 30% keep the round. So does the rice hybrid at 40x, whose N50 piles would take from 132 to 91 kb. At 70x it gets them, and has the same N50.

## Thin samples

A census of deep at 24 Mb weighed each break between two chains by what a join would add to the auNG.

| Why the contig ends | Breaks | It would add |
|---|---|---|
| The next chain is over 800 bases away | 1,792 | 20% |
| The tips overlap, but have no span. Their variants mostly lie further apart than an insert | 1,025 | 16% |
| The tips are apart, and have no span | 895 | 14% |
| They overlap and have a span, but some bases rest on one read | 176 | 7% |
| They have a span, but are apart | 254 | 8% |
| A true join was undone | 56 | 2% |

| Each by itself | Deep, 24 Mb | Deep, 48 Mb | Why it was not taken |
|---|---|---|---|
| Before | 90.7 / 10,062 / 5.5 | 88.8 / 8,965 / 7.2 | |
| **A short anchor of up to 2.5 copies' depth is not called deep** | | **88.8 / 9,099 / 6.9** | |
| Up to 10, 30 and 100 bases on one read between two chains | 10,323 / 6.2; 10,545 / 6.9; 10,622 / 7.5 | | Too many cuts |
| **Up to 20, if both chains end in long anchors** | | **3% more, for 0.6 cuts** | |
| Spans are used twice | 90.7 / 10,256 / 5.6 | 88.8 / 9,066 / 7.3 | It makes undone joins again: 8 long switches in genes, for 3 |
| Anchors of up to 2.5 copies' depth have spans | 90.7 / 10,128 / 5.6 | 88.8 / 9,254 / 7.3 | 0.5% at 120 Mb, for one or two more long switches |
| Five passes of extensions | 90.8 / 10,170 / 5.7 | 0.2% more | More steps |
| A lesser k; a greater one | 90.5 / 10,128 / 4.7; 91.0 / 10,117 / 5.6 | 88.5 / 9,029 / 7.4; 89.2 / 8,942 / 8.3 | No trend |
| Tips that stop at a disagreement overlap too | 90.7 / 10,065 / 5.9 | | |
| Three fragments undo a join of a short anchor; no anchors under 30% of the depth | | Under 0.5% each | |

The first bold rule lowers the cuts because such an anchor's disagreement then sets it aside, and the paths step over it. Before, it stayed, and ended its chain.

**Overlaps without a span are no evidence among deep repeats.** Of the sole exact overlaps between two chains, one in five was false, and of the longest overlap of each tip nearly half. Sole ones of 250 bases or more were all true, but add only 0.7%.

| Deep at 120 Mb | `a0476b4d` | Before | Now |
|---|---|---|---|
| A fresh seed, 280001 | 85.0 / 7,334 / 8.0 | 88.4 / 9,060 / 7.6 | 88.5 / 9,440 / 8.0 |

That is 3.5 points and 1.29 times, with as many cuts. Seeds differ: the rules before had 1.24 times here and 1.21 on another, so the gain is 4%, and no cut is to spare.
The bases on one read cost genes about 1.4 cuts a Mb, for 5% of auNG. Wheat at 8 Mb has 11 cuts before and after, where `a0476b4d` has 8.8 and three quarters of the auNG.
On seed 280001, 20 Mb of genes score 99.0 / 23,728 / 8.9 with 4 long switches, for 98.8 / 16,115 / 10.0 and 12 with `a0476b4d`.

## The even PCR library

Two of five traced faults in one sample were false joins by a single span, from a short anchor. An error probably put its read into another copy's variant. In ample reads, a true join seldom has only one fragment.

| Eight samples of 3 Mb | Exact auNG | Cuts a Mb |
|---|---|---|
| `a0476b4d` | 16,441 | 2.6 |
| Before | 17,161 | 2.3 |
| **One fragment joins short anchors of chains only in thin reads** | **16,885** | **1.9** |
| That, and in ample reads only anchors of 256 bases | 16,854 | 1.8 |

The last row, in `654ed9ec`, cost a tagmented bacterium 5% of its auNG, and its test failed. These samples chose the rule. The two real genomes score as before. `4f0f696` had about 1.0 on other samples, so [the bug](bugs/patchy-library-gets-more-wrong-bases-than-before.md) stays open.
Of the seven other faults in two samples, six are wrong bases within an anchor, so they are already in the graph. A fragment's two mates and their duplicates count up to four times there, and the table counts reads, not fragments.

## One model for the guess

The cases of [the guess](../crates/rules/src/guess.rs) were held against one model, on the spectra of 83 samples at k=21, 31 and 63. A mixture of Poisson distributions gives the share of the k-mers that both copies have.
That is fitted by c·(1 + kd/a)^-a, for a mean divergence d that varies by a gamma distribution of shape a, beside a second genome with the share 1 - c. The copies are subgenomes from some d on.

| Wrong | Of 40 uneven tetraploids | Of 40 diploids, half with a contaminant | Of 3 pieces of the rice hybrid |
|---|---|---|---|
| The cases | 5 | 1 | 1 |
| The model, from 1.4% | 1 | 0 | 3 |
| From 1.8% | 7 | 0 | 2 |
| From 1.8%, without a second genome | 0 | 5 | 3 |

The limits were chosen afterwards, and the fit was told the rate of errors, so this favours the model. On simulated samples it does beat the cases. But **it doubles the only real hybrid that we have.**
The pieces of rice fit d = 1.65%, 2.2% and 2.65%, and the five tetraploids that the cases collapse fit 1.2% to 1.95%. Those share about 71% of their 31-mers, and the pieces of rice 46% to 61%.
So no limit keeps the tetraploids apart and the hybrid together. Only the shape differs, at up to 0.26 for 0.43 or more, and a limit on that would be one more case. The model was not built. All five draw `doubtful-ploidy`.

## *Listeria*

It still has 99.5 kb and three misassemblies against a reference of another strain. One is a contig that runs from near the reference's end into 17 kb that the reference lacks, and one skips 36 kb with an overlap of four bases, as a missing prophage would.
The third crosses a repeat of 2,332 bases, by [the one fragment that links its sides](chains-arrays-and-strains.md#real-genomes). Without a reference of this isolate, none can be shown to be false. No rule above changes any.

## Awkward and ordinary samples

Each cell has `a0476b4d` and then the final rules. The first seed showed the cause, and the others are fresh.

| Seed | Lost k-mers in a million | Lost alleles, at most 250 | Junk | Wrong k-mers | Right sizes | NG50 |
|---|---|---|---|---|---|---|
| 270133 | 14, 11 | 249, 193 | 3,521, 3,487 | 196, 195 | 46, 46 | 49,855, 55,115 |
| 280001 | 6, 5 | **302, 299** | 2,532, 2,481 | 155, 153 | 46, 46 | 49,710, 53,818 |
| 280002 | 8, 7 | 203, 82 | 2,768, 2,812 | 115, 130 | 48, 48 | 52,165, 61,021 |
| 280003 | 4, 5 | 142, 136 | 2,379, 2,380 | 106, 107 | 46, 46 | 56,243, 60,075 |

Both programs fail on seed 280001 and pass on the others. Its worst samples are a diploid of 0.1% with an array and a hexaploid, both beside a deep circle, and neither is one that gets piles by the new rule. They were not traced.
Seed 280002 has 13% more wrong k-mers than with `a0476b4d`, which was not traced either.

Of the ten ordinary samples of seed 280001, nine hold with both programs. The one with satellites has 3.8 cuts a Mb with both, where 3 are allowed, and now draws `mixed-individuals`, which is false. It did so before these rules too, but not with `a0476b4d`. That is open. The thin one goes from 90.3 / 8,034 / 8.4 to 92.5 / 10,598 / 7.8.
The heterozygous one has 0.3% less auNG, and the other seven score the same.
