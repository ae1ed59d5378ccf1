# Chromosomes, by Hi-C or by a relative

## The problem

thresh ended at contigs. Mapping 10x of Hi-C to a wheat takes BWA 180 to 420 CPU hours, by scaling from 48 and 120 Mb, and YaHS refuses over 45,000 contigs.
A prototype on one thread placed reads by unique k-mers for a hundredth of that, and ordered 16 Gb in 612 CPU s and 4.6 GB. It had floating-point weights, held all contacts
in one memory, and never cut a contig. On its own simulator it put 99% of the genome in order, and on an independent one 74%.

The stages had to run on 64 hosts of 4 GB, for 300,000 to 5 million contigs and 130 million contacts, and give the bytes of the reference.

A score below is three percentages of the genome, by the yardstick's scorer: in the right chromosome / also in order and oriented / in a wrong one. Each is one run.

## Placing: one join, and no index

The prototype looked up every fourth 41-mer of a read, and then compared 70 bases with the contig. On a team that is 27 questions for each read, and a second round for the bases.
One longer seed does both jobs: 63 bases for reads of 150, of which about four are asked, 15 or more bases apart. The contigs' seeds and the reads' go to the same buckets in one step.
No index is kept, since nothing asks twice. That finds as many contacts as the prototype, 419,000 for 440,000 on one sample and 707,000 for 675,000 on a more repetitive one.

A k-mer is a seed by two parities of the bases that lie mirrored around its middle, which are the same on both strands. So 32 places are tested by eight loads, and only seeds are hashed.

| Seeds, on contigs of pairs | Contacts | Score |
|---|---|---|
| 63 bases, one in 8, 15 apart (chosen) | 708,000 | 85.4/69.4/0.1 |
| 51 bases | 788,000 | 75.0/61.6/9.7, by one fusion; 85.4/69.8/0.2 without it |
| 79 bases | 559,000 | 84.9/65.8/0.1 |
| One in 4, which doubles the contigs' seeds | 773,000 | 86.2/70.7/0.1 |
| 6 apart, which doubles the questions | 760,000 | 86.1/70.3/0.2 |
| 28 apart | 643,000 | 80.6/64.2/0.1 |

## Ordering in regions

Three designs were weighed, and only the last was built.

- **The whole layout on every node,** with each move as a collective step. That is 60 MB on each node for 5 million contigs, outside the pool, and hundreds of steps.
- **Each chromosome on one node.** It needs the chromosomes first, leaves 43 of 64 hosts idle, and the prototype took 110 s for one of short contigs.
- **One solver for a bounded problem, used at two levels.** Regions of a million contact ends (60 Mb) are grown by passing labels along the contacts for five steps. They need not be
  stretches: each is eight or more scattered ones. A rough order of those, and of their scaffolds on one node, gives true stretches, which are then ordered from scratch.

Three chromosomes of 630 to 870 Mb, as positions alone, with 17 million contacts. The backbone's sample was cut to 600,000, which is as thin as at 16 Gb.
The prototype's figures are from other seeds of the same generator.

| Contigs | Score | Whole | CPU s | The prototype |
|---|---|---|---|---|
| Of long reads | 99.7/99.5/0 | 3 of 3 | 39 | 99.3/99.1/0, 73 s |
| Of pairs | 91.3/71.0/0 | 3 of 3 | 188 | 86/61/0, 325 s |

Those were of rules from before the fresh samples below. The final ones, on another seed, gave 99.7/99.5/0 and **79.6/62.0/0, with one chromosome in two.**
The backbone's sample is thin, so its window is 5 Mb wide, and true joins there score from 0.2 to 1. The weakest need the rule for weak joins below, which does not apply
unless both ends have three partners. Taking twice the gain by chance for a missing third mended that run (90.7/70.8/0, 3 of 3), but fused two chromosomes in one of 22 small cases, so it was not kept.
A denser sample near the ends of the backbone's scaffolds would allow a narrower window, and is the next thing to try.

Lengths are counted in contact ends, bin by bin of 1 kb, where the prototype stretched each contig evenly. Gains are integers, from the bits of a float.

## Telomeres, and weak joins

The port of the prototype (`d7b98c52`) had its flaw on the second generator, and showed the cause. The chromosomes were right, but **rotated**: joined at their telomeres, and open at an array.
A true join across 400 kb that holds no read has a quarter of the usual gain. The two telomeres of a folded chromosome have half, and those of two chromosomes up to 0.28 in a genome of six.
Small genomes are the hard case here, since contacts by chance fall with the genome's size.

The trials used 16 cases: contigs of pairs and of 5x long reads, with Hi-C of both generators, at 3x to 10x, with three enzymes and decays. The first rows had 8 of them.

| Trial | Mean score | What it showed |
|---|---|---|
| The port, 8 cases | 89.0/80.1/0.6 | Breaks at arrays, and rotations |
| Accept a weak join if its *wings* exceed the background | 83/75/6 | **Fusions.** Wings that stand out are so short that they lie within the telomeres' ridge, and a subgenome's chromosomes touch 1.5 times as often |
| Rank by wings, and accept by the third best partner | 90.7/82.3/1.0; on 16, 81.9/74.8/1.9 | A telomere touches all others alike |
| Also refuse empty wings | 83.1/75.9/0.7 | |
| Windows three times as wide | 79/68/4 | The arms mingle. Wide windows help only to cross gaps |
| A lower bar for all joins | 85.3/77.0/2.2 | It helps short contigs, but they then bridge two telomeres |
| That, and a last review among long stretches only | 79.2/72.6/0.5 | Too many true joins are refused, since short neighbours count as rivals |
| Strong joins pass with a smaller margin, and refused ones block no other | 86.1/78.3/0.8 | |
| Move short leftovers back after the review | Wrong rose from 0.7 to 2.4 | Not kept |
| Join once more in a window three times as wide | 84.0/76.3/3.4 | One case gained 6, and one fused. Not kept |
| Size the wings before cutting, join the better first, and one weak join for each short stretch in a pass | 86.2/79.1/0.5 | Kept. No fusion in the 16 |

Three fresh samples then showed that this was fitted too closely. With 15 chromosomes of 3 Mb, contigs of pairs had only 46% and 66% in order, since a window of 550 kb mingles the arms.
Moving blocks in at most a twelfth of a scaffold, and reviewing in a narrower window first, gave 63% and 77%. So the figures of those samples in the benchmarks are no longer of unseen ones either.

| The final rules, on the yardstick's samples | Contigs with 5x HiFi | The prototype | Contigs of pairs | The prototype |
|---|---|---|---|---|
| 48 Mb in 6 chromosomes | 99.8/99.7/0 | 99.7/99.7/0 | 91.8/81.7/0.2 | 66.9/60.2/0.2 |
| 90 Mb in 9, with deep repeats | 99.6/99.5/0 | 97.5/97.5/0 | 85.3/67.6/0.1 | 72.9/58.5/1.9 |

**Real reads.** The 50,000 yeast pairs of `mirnylab/distiller-test-data` give 13,800 contacts on the genome in pieces of 100 kb. They gave 83/83/12.5, with five joins between chromosomes.
True and false weak joins there both have a quarter to a third of the usual gain, from about 20 contacts.

| Trial | Yeast | The 16 cases |
|---|---|---|
| No weak join unless its wings can be judged | 71/71/2.7 | 80.6/73.8/0.5 |
| Or unless it has 25 contacts | 71/71/2.7 | 83.6/76.9/0.7 |
| No weak join below 1,500 contacts for each Mb, where the user is warned too (kept) | 78/78/2.7 | As before |

Two false joins remain on yeast, each of a chromosome's last 40 to 300 kb to another's telomere. So the aim of no fused chromosomes there is missed.

A wrong guess cost the first try: that the wings alone tell a join from telomeres. They only choose where a circle is opened.

**What is left.** The margin over the rival is a trade. At 1.7 one run in about 20 on contigs of pairs fused two chromosomes. At 2.1 the mean fell to 84.0/77.0, and at 2.5 to 79.8/73.7.
Such a join is listed in `doubts.tsv` if it has under half of the usual gain. One case stays bad, at 23/18/4: contigs of pairs of a heterozygous hexaploid, with HindIII, a slow decay and strong domains.
A fit of the fold itself, as a part of the likelihood, would replace all these thresholds.

## What it will cost at full size

[The run](hifi-and-hi-c-on-64-hosts.md) came later. This was scaled from 48 Mb on four nodes. Placing sends about 150 GB, and ordering under 100. With the regions that is about 5,000 CPU s, or 20 to 30 s on 256 cores.
But **one node reads each compressed FASTA file,** at about 350 MB/s on a busy machine, which is 45 s for a relative of 16 Gb. Reading it during the assembly would remove that.
Nothing of these stages is saved, so a fault repeats them. The contacts, 2 GB, would be the thing to save.

## A trial that was not taken

`d2c86555` assumes a rival for an end that has fewer than three partners. That mended the broken chromosome among 2.2 Gb of contigs of pairs, but fused chromosomes in one of 22 small cases.
The next thing to try is to sample the contacts more densely near the ends of the regions' scaffolds.

## In the simulator

The first jobs had 2,200 ordinary pairs. Seed 21 then failed for want of progress, with no fault in force: on its narrow network the exchange of the sample took 59 of the 60 s that a job
may take. With that limit raised for one trial, it ended right. The job was first cut to 900 pairs, which an independent check objected to, since that eased the test. It has 2,200 again, and time in proportion.

## The files

The bases go from the contigs' pages straight to the megabase of `scaffolds.fa` that has them, so no scaffold is ever held, and `Sequences` is not used. It could not have kept the letters
of a foreign assembly, nor a part of a contig. Unplaced contigs keep their order, which saves a sort.

`--contacts` is off because the file has about 40 bytes for each contact. `pairtools stats` and `sort` and `cooler cload pairs` accept it, and `ragtag.py agpcheck` the AGP.

## What an independent tester found

| Find | Rule | What else was weighed |
|---|---|---|
| Pairs with inserts of 1,200, or mate pairs, passed for Hi-C, and true chromosomes were cut 100 times | Only mates on one strand count as near. A ligation turns its two ends at random, and a fragment's ends are always on opposite strands | A limit on the share at any one distance. Short contigs hide the distances |
| A plastid went into a chromosome that had 2 kb of it, and the contigs of a subgenome that the relative lacked went into their homoeologues | A contig needs a tenth of the usual share of its unique seeds near its place. One in eight of the seeds that the relative lacks is sent home to be counted | A share of its length, which would drop contigs that are mostly repeats. Contigs competing for a place, which takes another shuffle and does nothing for the plastid |
| With Hi-C, a chromosome that the relative lacked took the name of one that had its tip | A contig votes for a name with the bases that its share of seeds stands for | |
| A library of 2x50 placed nothing beside one of 2x150 | Each library has the seeds that fit its shorter mates, of five lengths. That takes one more scan of the Hi-C | The shortest for all, which would spoil the better library |
| A host without Hi-C could not join an assembly with a relative | Only the task of `scaffold` says whether there are reads | |
| `scaffolds.fa` in parts could not be read, since its parts begin within sequences | See the next section | Parts that end with a scaffold, which would leave most hosts idle |

The share costs 0.1 points in the right chromosome on contigs of pairs at 0.3% and 1%, and 0.4 to 0.8 at 2%. The wrong falls by up to 0.06.
A contig of which a tenth is one transposon can still follow that into the relative, as one of 19 did.

## Reading a FASTA file in slices

A part that begins within a sequence, and a slice of a plain file, pose one problem: the reader lacks the name, the offset and the last 126 letters.
So each is read twice. The first time gives its ends, which one step spreads, and the second makes the batches that one reader would have made, but for where they are cut.
Repairing the batches afterwards would save the first reading, but would have to repack them. A flaw in any slice has the file read whole, so that the error names its record.
Compressed files still have one reader. A slice has at least 256 batches, or 256 MB. With 32, the simulator passed its seeds with slices, but two fault tests never found the one reader that they hold at its 150th batch. With 256 its files are mostly too small for slices.

## An audit of the draft

On `cereal`, nearly all that was out of order was a rotation: the arm beyond an array lay at the other telomere. The trials had 32 cases. They were contigs of HiFi and of pairs of five genomes,
with Hi-C of both generators, and yeast in pieces of three lengths. Five libraries for contigs of pairs were *hard*: 3x, HindIII with strong domains, or a steep decay with a strong fold.
Four more cases were positions alone, of 140 Mb to 1.2 Gb. All were used to choose the rules, so none is unseen. The scores are of the rules alone, on saved contacts.

The final design has three parts.

- **Tips.** A telomere touches the tips of the other chromosomes, 1.5 to 2.7 times as often as by chance, and the side of an array does not. A join's score is divided by the squares of both ends' figures.
- **Territories.** Two stretches of one chromosome touch all over. With our simulator they had 0.8 to 1.0 of the expected excess, and stretches of two had 0.1. That lets a weak join pass.
- **Short parts** go to the chromosome that their contacts favour by 8 bits. That puts about 1.5 more points into the right one.

| Cases | Before | After |
|---|---|---|
| HiFi, 8 ordinary libraries | 97/86/0.1 | 98/97/0.1 |
| Pairs, 12 ordinary libraries | 78.4/63.8/1.1 | 79.9/67.4/1.0 |
| Pairs, 5 hard libraries | 43/30/8.0 | 45/31/5.4 |
| Yeast | 73/72/2.6 | 63/63/1.6 |
| Positions, 1.2 Gb of long contigs | 98.8/98.3/0 | 98.7/98.3/0 |
| Positions, 140 Mb of short contigs, three draws | 84.3/66.7/0 | 82.7/66.1/0 |

One `cereal` that was made afterwards went from 99.1/75.8/0.3 to 99.7/98.9/0.3 with HiFi, and from 77.2/55.9/0.6 to 78.6/63.1/0.6 with pairs.

| Trial | What it showed |
|---|---|
| Tips, with the last turns left as they were | No change at all. The turns went by the gain alone, and rotated the chromosomes back. Long parts are now fixed after the audit |
| Cut all weak joins at once, as the review does, and join again by tips and territories | The mean wrong of the 12 rose to 3.2. Short stretches of two chromosomes that are equally far from their centromeres win over a true neighbour across a gap. Hence one cut at a time |
| Refuse a join whose territories are apart | True joins broke, from 75 to 61 right in one case. In the yardstick's libraries, stretches a few megabases apart touch no more than two chromosomes do |
| Territories without rivals, or between two short stretches | Wrong reached 40 in a hard case |
| Territories within a region | 55 Mb went to a wrong chromosome among 1.2 Gb. They now count only where over half of the genome is at hand |
| A first window in which contacts are 15 times as frequent as by chance | 0.4 more in order, but a mean wrong of 2.1 for 1.4. Not kept |
| Take the contigs beside each cut out, so that a collapsed duplication cannot bridge it | 13 points less in order, and no fewer fusions |
| 3 or 14 bits for short parts | 79.6/66.3/0.83 and 78.0/66.0/0.62, for 78.8/66.3/0.70 |

**What is left.** Two of the 12 ordinary cases still put an arm into a wrong chromosome, against two before. In the one that was traced, contigs of about 60 kb touch both, as a collapsed duplication would.
Cutting such contigs out by their depth would be the thing to try. The heterozygous sample with HindIII stays bad, at 35/23/18.
In yeast the right telomere of XV and the left one of XVI have 13 contacts within 250 kb, and true joins 13 to 18. No rule on those contacts can refuse the one and keep the others.
The contigs of `cereal` from pairs cover 83.5% of it, and 0.18% is wrong within them, so 80% right is near their limit.

[Flanks](flanks.md) have since taken most of those fusions away.

## Runs by their reach

On contigs of pairs of a fresh `cereal`, with a relative 2% away, thresh had 60.3/58.8/6.2 and RagTag 66.5/64.9/3.9. Only 0.6 of the 6.2 was homoeologous. The relative has exact copies
of some kilobases elsewhere, as a transposon leaves them, and those have more hits than a true place that differs by up to 4%. So runs are now compared by how far they reach, up to 10 kb.

| Trial | `cereal`, 2% | `cereal`, 0.3% | `plant`, 2% |
|---|---|---|---|
| By the bases in the hits | 60.3/58.8/6.24 | 77.5/76.0/1.66 | 77.8/74.1/3.80 |
| Seeds of 31 bases; one in 8 | 62.2/60.8/4.89; 63.0/61.5/6.47 | 77.1/75.7/1.61; 77.9/76.5/1.67 | 78.2/74.6/3.65; 79.4/75.7/3.72 |
| A margin of 1.3 for 2 | 63.7/62.0/8.68 | 77.6/76.2/1.71 | 82.0/77.8/5.65 |
| By reach alone, with 5 kb as decisive | 70.4/68.8/4.89 | 77.3/75.9/1.84 | 84.0/79.7/4.23 |
| With 10 kb | 68.0/66.6/3.80 | 76.9/75.5/1.75 | 81.9/78.1/3.09 |
| Beyond 10 kb by bases again, since stray hits in a homoeologue can reach as far (kept) | 68.1/66.7/4.21 | 77.1/75.7/1.75 | 82.1/78.4/3.20 |

These samples chose that rule. The benchmarks have a fresh one. RagTag had `-f 100 -e0`.

| Sample | Distance | Pairs: thresh | RagTag | HiFi: thresh | RagTag |
|---|---|---|---|---|---|
| `plant`, 48 Mb | 0.3% | 90.8/87.9/3.49 | 84.6/81.8/3.31 | 95.4/94.4/4.36 | 95.3/94.4/4.36 |
| | 1% | 88.8/85.9/2.63 | 82.6/79.8/2.98 | 99.2/97.0/0.49 | 97.0/97.0/0.45 |
| | 2% | 82.1/78.4/3.20 | 74.1/70.8/5.79 | 98.4/97.7/1.35 | 98.3/97.6/1.30 |
| `cereal`, 45 Mb | 0.3% | 77.1/75.7/1.75 | 73.2/71.8/1.61 | 99.8/99.8/0.04 | 98.6/98.6/0.04 |
| | 1% | 73.2/71.9/2.59 | 70.7/69.3/2.36 | 99.8/99.8/0.04 | 98.6/98.6/0.04 |
| | 2% | 68.1/66.7/4.21 | 66.5/64.9/3.87 | 99.7/99.7/0.04 | 98.6/98.6/0.04 |

thresh took 0.9 to 1.4 CPU s, and RagTag 44 to 131, which is 45 to 140 times as much. thresh places more, and so up to 0.34 more goes wrong, as where it follows the relative's translocation.

## After the run at 16 Gb

- **The contacts are saved,** 16 bytes for each. Placing took 18 of the 28 s, and a fault during the other 10 no longer repeats it.
- **One reader took 52 s for a relative in gzip.** About half of its time is inflating, so it now does that on its other threads, with the decoder of the reads. That has not been timed at full size.
  Lending slices to other hosts would send 5 GB over the same one link, and reading during the assembly would not help `thresh scaffold`.
- **A host without Hi-C joins `thresh scaffold`.** Whether a command names reads is no longer among the terms that the hosts must agree on. Such a host still refuses a job with saved reads of another kind, which success would delete.
- **The simulator's FASTA files have one letter on each line.** With the smallest batches they are then read in slices, without more letters to send.
- **`thresh plan` has that run's rates.** Hi-C sends 1.2 bytes and takes 15 ns for each base, and a relative 4.4 and 55.
- **The truth at that size** comes from a landmark in each kilobase of the genome. Landmarks in arrays made 23 false misjoins in 21 Mb, until those that a contig has twice were dropped.
