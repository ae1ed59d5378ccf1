# Measuring the genome afterwards

## The problem

At `4f0f696` every figure came from [a profile of sampled 31-mers](right-peak.md), made before assembling, and the report then
corrected it by the contigs in four ways. Ordinary samples paid for those rules. With GC bias the size was 14 to 26% too small, an
inbred hexaploid was called up to 0.3% heterozygous and its owner was told to give twice its size, and at 2.56 Gb the size was 7% too
small. A spectrum cannot show GC, nor what is joined to what.

Now [`rules/src/measure`](../crates/rules/src/measure/mod.rs) measures the graph. It takes the assembly's word for which depth is one
copy, and nothing else. The rules and their warnings went from 2,448 lines to 1,740, without tests. The first number includes the choice
of the peak, which is now in `guess.rs`, `depths.rs` and `check.rs`.

## How it was built

The last graph of each sample was dumped once, and the rule was tuned on the dumps, at two seconds for 200 samples. Those were 48 small,
awkward samples for each of the seeds 1 to 10 (polyploids, circles, contaminants, gradients), and ten ordinary ones of 10 and 20 Mb.

## The decisions

**No connected components of the whole graph.** The prototype found them for all 31-mers. That takes a distributed step of many rounds,
and at 16 Gb all is one component anyway. Instead a survey keeps the 32,768 unitigs with the most read bases, with hashes of their
junctions. That is all of a small graph, and of a large one it holds any molecule with a few percent of the reads. The survey rides on the
report's one reduction, has under 2 MB, and the rule takes about 50 ms on one node whatever the genome's size. What is not in the list
can only leave a part open, which counts it as genome.

**Open ends, not flow.** At first a deep part was a circle if less depth leaked out of it than it had. In a genome of 150 kb at k=31, a
transposon whose copies drop out one by one leaked only its last three copies at each end, and 22% of the reads were called a circle. At
16 Gb the limit of the list would have done the same to real families. Counting the open ends has no such hole. The search began at 1.5
copies, which cut the origin out of two steep bacteria, and now begins at 3. A rule that microsatellites link nothing changed no size of 71,
and was left out.

**One curve of GC for each class of length.** In a library with strong bias, unitigs of 46% GC had a depth of 21.9 if they had 200 k-mers and
15.2 if they had over 2,000, since a long one's GC is a mean. The curve is a mean and not a median, because the size is a sum.

| The curve, at 10 Mb | Strong bias | Tagmented | 0.5% heterozygous | 13x |
|---|---|---|---|---|
| Mean within a window about the peak | 0.95 | 0.93 | 1.10 | 1.01 |
| Mixture with a free share of alleles | 0.91 | 0.90 | 1.01 | 0.96 |
| Mixture whose share of alleles follows from the forks (chosen) | 0.93 | 0.92 | 1.00 | 0.99 |

A free share takes the tail of uneven coverage for alleles, which was the old profile's fault too. At 2% heterozygosity few alleles begin at
a plain fork, and the curve fell to their depth (1.54 for 1), so k-mers at half depth beyond a third of all count as alleles too. And they
are no more than the thin k-mers, or a plain diploid whose alleles were kept got 0.91. Where the
genome has no sequence of some GC, the curve followed a contaminant; it now stays put if most of a bin fits nothing. The rest of the shortfall
is sequence that was hardly read. The same two classes of length in the correction for pairs gained nothing (13.3 cuts a Mb for 13.6, and 23.0
for 22.5), so `gc_bias.rs` keeps its one curve.

**The spectrum makes up for cleaning.** Variants of single copies of a satellite are as deep as its errors, so the graph's counts of it are off by
up to a quarter. The rare errors predict the recurrent ones, and all other frequent k-mers count. A quarter of the errors of deep molecules is held in
doubt, since errors that depend on their context recur more than predicted.

**Heterozygosity is counted in forks.** Half-depth k-mers cannot be told from thin stretches, but those make no forks. I expected the last graph to
do. It does for deep pairs, but loses thin alleles, and crowded ones run together at a great k.

| Truth | Old profile | Last graph | First graph | Chosen: first, at most 4 times the last |
|---|---|---|---|---|
| 0.5%, pairs at 40x | | 0.45 | 0.49 | 0.49 |
| 0.5%, single reads | 0.49 | 0.14 | 0.50 | 0.50 |
| 0.5%, pairs at 15x | 0.43 | 0.37 | 0.40 | 0.40 |
| Hybrid of two rice genomes | 0.54 | 0.39 | 0.74 | 0.74 |
| Real human reads, about 0.1% | 0.08 | 0.05 | 0.09 | 0.09 |
| Real inbred wheat at 13x | 0.09 | 0.02 | 0.12 | 0.10 |
| 0, strong GC bias | up to 0.3 | 0.005 | 0.03 | 0.02 |
| Median share of the truth, 16 small samples, many crowded | | 0.6 | 0.8 | |

That costs one more pass over the first graph's unitigs, and one reduction of under 0.5 MB. At first the survey itself was kept until the size was known, which added 285 kB to
each node's checkpoint of a 300 kb sample, and both surveys were sent back to every node, which more than doubled the bytes of publishing a small job. Now the root of the reduction
measures, and sends only the figures. A simulated job on links of 25 kB/s still overran its time, which I put down to the surveys. They took 0.8 s of its 21 s of
publishing, and the rest went on sending 64 kB of reports to sixteen folders. Those now travel compressed. The first graph is measured with the guessed depth, and is ignored if its size then disagrees with the last one's.

**The first graph also counts the subgenomes.** At the last k, one in eight polyploids with crowded differences drew the doubt of ploidy, and the hexaploids among
them were said to have two copies. In the first graph, the k-mers of three copies were at least 0.41 of those of two in all samples with three subgenomes, and at most 0.27 in the others.

**A thin contaminant needs a valley and very long unitigs.** Without the second, the rice hybrid from single reads was called 7% contaminated, by
what only one haplotype has. Four subsamples of the real wheat at 11x, which an earlier rule had halved, get 130 to 134 kb and no such warning.

**What stays with the sample of 31-mers:** completeness, reads given twice, a second individual, and contaminants that are too thin for the graph.
The graph has none of those k-mers.

## Results

Sizes are shares of the truth. The ordinary samples have 20 Mb and a seed that was not used for the size.

| Sample | Size | Heterozygosity, for the truth |
|---|---|---|
| Inbred hexaploids: plain, deep families, a fifth satellites, with organelles | 1.00, 1.00, 1.01, 1.00 | At most 0.01% for 0 |
| Outbred, and heterozygous with organelles | 1.02, 1.00 | 0.29% for 0.3, 0.51% for 0.5 |
| Inbred at 13x | 0.98 | 0.04% for 0 |
| GC bias, strong bias, tagmented | 0.98, 0.93, 0.92 | 0.02% for 0 |
| Deep families at 100 Mb, whose largest has 8,000 copies | 1.00 | |
| A fifth satellites at 100 Mb | 1.00 | |
| 25 Mb of *A. lyrata*, and an allotetraploid of two real *Arabidopsis* genomes, from simulated reads | 1.00, 1.00 | 0.00% for 0 |
| Heterozygous plant at 100 Mb | 0.99 | 0.48% for 0.5, in the last graph |
| Inbred plant at 1.5 Gb; `4f0f696` gave 0.94 and 0.08% | 1.00 | 0.00% for 0 |
| Real human, *Pseudomonas* and wheat reads | 0.98, 1.00, 0.88 | |

The real wheat reads were selected by mapping, and their contigs have 94% of the reference's length. The old profile gave 0.91.
Of the small, awkward samples, 183 of 192 and then 91 of 96 sizes were within a tenth, where `4f0f696` had 26 to 32 of 48.

## What still goes wrong

- If the assembly takes the wrong peak for one copy, so does the size. Those are most of the misses among the small samples.
- At under 15x, close subgenomes and their shared k-mers overlap in depth, and the size can be 15% too small.
- A bacterium that is three times as deep at its origin, and whose graph has gaps, can have its terminus called a contaminant.
- Some tetraploids whose differences of 3 to 5% crowd together draw the doubt of ploidy. They share as many k-mers as a plant of 2% heterozygosity,
  which must draw it.
- A virus at over about 15,000x has no completeness, since the sample leaves out such k-mers.

A contaminant that is too thin for long unitigs, at over two fifths of the genome's depth, counts towards the size. [The script](../tests/known/genomes/contaminant-in-pieces-counts-towards-the-size.py) is expected to fail.
Thirteen of twenty samples at 12x to 20x with a contaminant at half of their depth have a size that is over a tenth off. Asking for no very long unitigs below the valley leaves eleven. So does that with a valley twice as full, and with pieces of any length over k.
Sixteen other awkward samples have three wrong sizes either way. That is too little for giving up the guard of real hybrids, so the rule stays. In such thin reads, the two depths leave no valley between them.
