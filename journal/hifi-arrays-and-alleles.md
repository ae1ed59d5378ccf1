# HiFi alone: arrays of equal units, lone alleles, and the first misjoins counted at 16 Gb

[The last entry](hifi-right-contigs.md) left three wrong answers open. Each figure is one run of the reference, on a machine with two to four times as many tasks as cores.

## Arrays of equal units

The sample has 63 chromosomes, each with one array between flanks of 110 kb. Units have 340 to 25,000 bases, and arrays 30 to 400 kb. They differ in no base, in one of 50,000 or in one of 5,000, and half of the kinds lie on two chromosomes.
The reads are the yardstick's, with errors that recur. A cell has the long misjoins and the cuts for each Mb. The rules were tuned on it.

| Rules | 15x | 25x |
|---|---|---|
| `7ac1799a` | 17, 33 | 15, 69 |
| No thin seed amid a repeat; no overlap that repeats exactly, or is short within an array, or has only seeds of over three copies; a short circle leaves no way through | 3, 8.7 | 5, 8.4 |
| The same, but overlaps by such seeds stay unless the read is periodic, and thin seeds still serve correction | 5, 7.3 | 12, 6.9 |
| After cleaning, reads go that have only such overlaps on one side, unless their whole path is as deep | 4, 7.4 | 7, 5.7 |
| An overlap is blind if either read shows a unit and a half around it | **1, 5.4** | **2, 4.8** |

Reading the true places of a contig's members showed four causes, where one had been guessed:

- **Errors recur by chance.** In an array of 100 units, some five reads share each one. Such a seed has under half of the depth, so it is no longer used for overlaps where its neighbours are repeats. This alone took nine tenths of the wrong bases away.
- **An array of long units was taken for an organelle,** and the stretch that it shared with the genome stayed, as it must for an insertion of a plastid. The chromosome then had one unit.
- **Cleaning leaves one way** through any tangle. That is right only where the overlaps on it have a seed of one copy.
- **A short overlap shows no period** by itself. So a blind overlap also removes all lesser ones of its end.

The second row broke a plastid at eight times the genome's depth into pieces, and would have done so to any symbiont. So copies are judged only after the circles are taken, and against the path's own depth.
Dropping thin seeds in correction too put six wrong bases into the satellites of 900 kb of `plant` that had none.

**The price.** The auNGA of 30 Mb of `cereal` at 15x fell by 0.6%, that of 17 Mb of *A. lyrata* by 2.8%, and that of the arrays by 2% and 8%. An untuned `cereal` of 5 Mb at 15x got one more break, and lost 15%. At 25x, 30 Mb of `cereal` lost 0.2%, and its cover fell from 99.99% to 99.72%.
*A. lyrata* at 15x had 2 long misjoins before, and 1 to 3 with the rules that were tried. It has 3 now.

**Open.** Two or three equal units that are each longer than a read can still lose one, since their depth cannot be told from chance. An error that a fifth of the reads have in each of ten units is as deep as a true variant.

## Lone alleles

Six Mb at 30x had 104 variants, one in 50 kb. One allele was in no file for 35 of them.

| Rule | Lost, of 93 that change a token | Of 11 that do not | Alternates of 30 Mb of inbred `cereal` |
|---|---|---|---|
| A removed path needs 40% of the usual support | 27 | 8 | 0.8 Mb |
| 25% | 3 | 7 | |
| Any support | 0 | 6 | |
| 25%, and a second spelling with a third as many reads as the consensus is written with 64 bases on each side | **3** | **0** | 3.6 Mb |

The usual support is that of both haplotypes, and a read's is the least along it, so 40% was far too near to a true allele's. Errors that a fifth of the reads have are now alternates again, which is the price of keeping the data.

Asking for half as many reads lost an allele by chance in the first test. A made-up sample of 150 variants at 20x for each haplotype then lost 8 of its 300 alleles.
Two were a bug: when AAC and ACC tied, the median of each run gave AACC, which no read has. Of the 6 that are left, 4 change a token and 2 do not. They were not traced.

## Two subgenomes

Inbred tetraploids of `cereal` at 0.5% and 1% were written 1.01 and 1.00 times, and 99.6% covered: their own transposons keep the runs under the line. Only a pair without such differences is purged.
Its reads are, letter for letter, those of a diploid with that heterozygosity, of which one haplotype is wanted. No rule can serve both. The second copy is in the alternates, and the warning asks for the size. That was left as it is.

## Misjoins at 16 Gb

`thresh simulate --place-contigs` was first used on `cereal` at 25x (seed 27032), assembled by `1bb7e2c1`, which is before all of the above. The NGA50 was 21.6 Mb, and 99.77% was covered. Its 330 misjoins had this much on their shorter side:

| | Under 30 kb | Under 300 kb | More |
|---|---|---|---|
| To another place | 224 | 89 | 0 |
| A shift of under 6 Mb | 6 | 5 | 6 |

Most look like one stray read at a dead end, joined through a young transposon, or like a change of copy within a duplication. The rule on overlaps by repeats aims at the first kind. A sample of 24 Mb with as many young transposons as could be had showed neither, before or after.

## The untuned samples

They were made, and hifiasm was started on them, before any rule was changed. thresh first met them once the rules were final. [The benchmarks](../docs/benchmarks.md#hifi-reads-alone) have the table.

| Sample | Genome | Reads |
|---|---|---|
| `cereal` | Seed 7791, and 7792 with `--heterozygosity 0.01` | Its own |
| *A. arenosa* | The first 6 Mb of CM047418.1, in three pieces between gaps. For 1%, random variants of which a tenth are short indels | The yardstick's, with errors that recur |
| PBSIM | The same | Version 1.0.3, with the lengths and qualities of `cereal`'s reads and `--difference-ratio 6:21:73`. Its errors do not prefer runs |
| Young repeats | The yardstick's harder genome, of age 0.01 and seed 7793 | The yardstick's, with errors that recur |

The yardstick's judge takes a heterozygous deletion for a misjoin, since the genome has the bases of both haplotypes. It was changed to allow a shift that such bases explain, for both assemblers. Short stray blocks remain, and lower the auNGA of both on the heterozygous samples.
So the ratios of 2.6 and 3.6 there say more about the judge and about which haplotype was written than about contiguity. `7ac1799a` had the same auNGA on every sample but `cereal` at 15x, where it had 1.65 Mb.

## Nanopore reads at 1%

No rule was tried for them. 3 Mb of `cereal` at 30x were not refused, and drew the warning on noisy reads. They gave 25 contigs that cover 91%, with 1,282 cuts for each Mb. `7ac1799a` gave 30, 91% and 1,590.
Of their seeds, 11.5% were in three reads, just over the line of 10%. The line is now at 20%, so they are refused.

## Time

| Change | Gain by itself |
|---|---|
| Runs are compressed 32 bases at a time by `pext`, and only the cuts are traced back | The cutter went from about 3.7 to 1.7 ns a base, with the same tokens. It had been 24% of the job |
| A third as many candidates for minimizers | None, and 17% fewer tokens. It was not kept |
| Tokens are compared eight at a time, seeds are hashed from prefixes, and a voter is unpacked once | Not measured apart |
| The graph is numbered by independent accesses, without sorting all arcs | 13.3 to 8.5 s for 5.9 million reads |
| Cleaning visits only the forks, and the ends that may be tips | With the last row, laying out that graph took 12.0 and 12.6 processor seconds, for 20.1 and 18.9. The drafts had the same sum of squared lengths |
| The copies of the tokens travel during the next stage | They took 5, 5 and 10 s on 64 hosts. Not measured since |

The whole job took 0.79 to 1.0 times the processor time of `7ac1799a` on the untuned samples, though only that build had link-time optimization. On the real genome that is 1/70 to 1/84 of hifiasm's, where 1/100 is wanted.
What is left is spread thinly: 16% in the cutter, 17% in comparing tokens, 7% in the kernel, about 7% in sorts, 4% in allocation, and no other function has 2%. The next gain needs fewer comparisons, such as none in the second round for a read that the first has settled.

The graph is still on one node, and whether it fits is still known only after the overlaps.

The contigs are now saved before Hi-C orders them, since one false alarm had repeated 55 s of layout and consensus.

## What a tester found afterwards

- Beside short reads of under 39 bases there were no probes, and none of none counted as nothing lacking. So deep HiFi reads of any genome replaced the sample. The short reads are now kept.
- 8 of 524 lone SNPs at 18x a haplotype had an allele in no file, even with 15 reads for each. Each of them makes or moves a run of one base, and reads without errors lose none. That is open.
- With one repeat of 40 kb in three chromosomes, the GFA had none of its six links in four seeds of five. By reading, a link needs an arc to the very last read of another contig, and the cuts at repeats leave none. That is open.
