# Telling an assembly from long reads

A k-mer that an assembly has once is present in it. One that deep reads have once is an error. A saved batch does not say whether it came from FASTA or FASTQ, so `count` has to tell from the sequences.
The first rule asked whether half of all occurrences lay beyond the valley of a deep peak. Repetitive assemblies passed for reads, and Nanopore reads for an assembly.

## No rule on the spectrum works

My first guess was a better statistic of the spectrum. These are from 90 spectra of simulated genomes of 0.2 to 12 Mb, and 45 of long reads at 15 to 150x, at k of 21, 31 and 51:

| Share of the occurrences | Assemblies | Nanopore, where the peak is the genome's | HiFi |
|---|---|---|---|
| From the valley to four times that | up to 0.36 | 0.15 to 0.53 | 0.00 to 0.53 |
| Within a factor of two of the peak | up to 0.41 | 0.15 to 0.56 | 0.33 to 0.96 |
| Below the valley | 0.40 or more, among those nearest to reads | 0.39 to 0.76 | 0.03 to 0.10 |

Only HiFi stands apart. The copies of a transposon are, to a spectrum, noisy reads of it. I had built the first two rows on 18 spectra in which they did separate, and an existing test of small genomes refuted them.

## Where the singletons lie

Errors are strewn among deep k-mers. An assembly's unique sequence comes in long stretches. These are the shares of 300 windows that have no deep k-mer, in 75 and 36 tables:

| Window, and what is deep | Assemblies | Long reads at 15x or more |
|---|---|---|
| 512 bases, the valley | 10% or more | up to 1%, but 37 to 95% in four whose first valley lies among the repeats |
| 1,000 bases, over 8 | 5% or more | up to 1%, but 5 and 8% in two |
| **512 bases, over 8** | **10% or more** | **up to 3%, but 19 and 23% in two** |

Those two are Nanopore at 25x and k=51, whose k-mers have a depth of about 5. The line was first drawn at a 14th, on 1,000 windows that a hash picks.
Two signs come first, since they are surer. Half of the bases in sequences of over 250 kb make an assembly. Under a quarter of the occurrences below the valley of a deep peak make accurate reads, however contaminated.

On fresh seeds, 2 of 64 assemblies still failed: their ambiguity codes cut the runs of ACGT to under 512 bases. Lengths are now those of whole sequences.
A tester then showed that [a tenth of contaminant reads](bugs/errors-of-contaminated-long-reads-now-count-as-present.md) crossed the line. So a window now counts only if another of its sequence is deep,
and the line is at a 20th. If most windows have no deep k-mer, that is enough.
That alone failed 5 of 24 assemblies that were cut into contigs of 2 kb, so sequences under 4.5 kb need no companion. On fresh seeds, all 96 assemblies, whole or in contigs of 2 to 20 kb, then had the threshold 1.

## Short and very noisy reads

Short contaminated reads then passed for an assembly. 130 assemblies in contigs of 0.7 to 8 kb and 130 sets of reads of those lengths were drawn, the reads with 0.5 to 3% errors and up to 35% contaminants.
The first rule was wrong on 16 assemblies and 54 sets of reads, and the second on none and 79. The share of all windows that are shallow beside a deep companion does not part them, since it falls to 1% in short contigs.
Their share among the shallow windows does. It is 12% or more in assemblies, but for equal pieces of 700 bases, and under 8% in reads, but for some with 3% errors. The line was put at a tenth, and the peak must hold a third of the repeated occurrences.

Reads with 4 to 8% errors have no deep k-mers at all. 110 more inputs set them against polyploids whose copies differ by up to 5%. These are the shares of the shallow windows that look noisy:

| A noisy window has | Assemblies over a half | Reads with a k-mer depth of 1.5 to 5, over a half |
|---|---|---|
| A count of 3, and two thirds singletons | 11 or more | 23 of 25 |
| A count of 4, and half singletons | 12 | 22 |
| A count of 4, and two thirds singletons | 4 | 22 |
| A count of 5, and half singletons | 5 | 21 |

The rule takes the stricter part of the last two: a count of 5, and two thirds singletons.
On fresh seeds, the first, the second and this rule were wrong on 17, 0 and 2 of 160 assemblies. Both of the 2 were in equal pieces of 700 bases. Of 138 sets of reads with a k-mer depth of 3 or more, they were wrong on 55, 82 and 13.
All 13 had 2% errors or more, and 11 a depth of 7 or less.
A tester then showed an assembly with islands of 20 kb of genes below the line of a tenth, so it is now at a 30th. On 200 more seeds, with up to 3% errors, the three rules were then wrong on 12, 0 and 0 of 100 assemblies, and on 33, 63 and 8 of 100 sets of reads.

## What is left

It is still a guess for contigs that are nearly all young repeats, and for noisy reads of which over half are of something thin. Eight copies of a genome that differ by a tenth are, letter for letter, what 8x of reads with 5% errors are.
All figures are from simulated reads. `run.json` gives each threshold.
The user overrules it by merging those samples as a group with `--min-count`, so no new option was needed.

## Fixed copies

That rule had grown to nine conditions, and took [very short contigs for reads](bugs/fragmented-assembly-passes-for-reads.md). The present one asks the spectrum nothing.
An assembly has its genes a fixed, small number of times, whereas the depth of reads is great or varies by chance. So it is enough to tally the windows by their greatest count.

| Version | What it got wrong |
|---|---|
| One depth has a third of the windows up to 16 | 6 of 150 assemblies, all repetitive polyploids. It is now compared with the windows that are at most 2 deeper |
| Contaminants are sought among all windows up to a depth of 8 | Deep reads, since one thin stretch of their genome passed for a gene beside a repeat. Only depths of 1 and 2 are asked now |
| A 50th of the windows at a depth of 1 or 2 is enough | Very noisy reads, by their thinnest stretches. Those windows must now be an eighth of all up to a depth of 8 |

The format would be a surer sign, but a batch does not record it, and reads come as FASTA too.

On fresh seeds, `4d8eec97`, the rule before and this one were wrong on 28, 29 and 7 of 150 assemblies in contigs of 250 to 8,000 bases.
Of 120 sets of reads in FASTA, at 6 to 40x with up to 5% errors and 30% contaminants, they were wrong on 80, 49 and 30.

## Doubt

No rule on the depths is right for both, so I added two things.

**The format.** It is taken from the names of the files, which the job has saved. A flag in the batch would also serve pipes, but would change the digests of saved reads.
At first each node opened its own files, and a tester, a model, showed that the threshold then changed once those were archived.
Input with qualities is reads, unless it is long, and either thin and accurate or of one depth in most windows. That tester had also shown that HiFi reads at 2x lost their true singletons.

**A third answer.** The earlier rule still gives the likelier one, but a matrix uses it only if a second sign agrees. These signs were tried on 500 assemblies and 500 sets of reads in FASTA.
The earlier rule took 446 and 91 of them for assemblies:

| An assembly is sure if | Assemblies left in doubt | Reads still taken for one |
|---|---|---|
| One depth has 40% of the windows within 2 of it, or depths 1 and 2 have twice those of 3 and 4 | 21 | 30 |
| The same with 60% | 62 | 19 |
| The two depths after the commonest have under half of its windows | 46 | 14 |
| **They have fewer than it** | **9** | **42** |
| Half for noisy windows, and fewer for others | 32 | 23 |

Every row trades one for the other. I took the most lenient, since the manual gives `--min-count 1` for assemblies, and since a tetraploid of real *Arabidopsis* sequence has 0.56.
Very repetitive assemblies needed [three more signs](bugs/polyploid-assembly-in-long-contigs-passes-for-reads.md).

| On fresh seeds | Wrong before | Wrong | Refused |
|---|---|---|---|
| 150 assemblies, in contigs of 250 bases to 40 kb | 15 | 5 | 19 |
| 60 with 70 to 92% repeats, in contigs of 1 to 150 kb | 6 | 0 | 4 |
| 150 sets of reads in FASTA, at 3 to 40x with up to 5% errors and 30% contaminants | 42 | 21 | 55 |
| The same in FASTQ, with equal qualities | 42 | 2 | 0 |

Only one of the refused sets of reads was uncontaminated and had a k-mer depth of over 4. The two in FASTQ that got the threshold 1 were accurate reads at 3x, whose singletons are often true.
