# Real reads: tails, dips and short reads

## The problem

`8f81d83` led its peers on simulated reads, and trailed on every set of real ones. Three sets have a reference: 100 kb of the
human HG002 (2x148, 30x), 150 kb of the wheat Baxter (2x100, 13x) and 100 kb of *Pseudomonas aeruginosa* PAO1 (2x100, 54x).
They are tiny, and one join can move an NGA50 by a quarter. So they served to find causes, and the rules were then chosen on
simulated reads. Scores are genome fraction / exact auNG / cuts per Mb, and every figure is from one run.

| NGA50 (misassemblies) by QUAST 5.2 | `8f81d83` | `0133b95` | Best other |
|---|---|---|---|
| HG002 | 67,931 (0) | 100,164 (0) | 100,143 (0), MEGAHIT |
| Baxter | 3,697 (0) | 5,915 (0) | 5,754 (3), SPAdes |
| PAO1 | 5,905 (0) | 29,410 (0) | 55,421 (0), SPAdes |

The geometric mean of the ratios rose from 0.36 to 0.82. [Closing loops](repeats-in-real-genomes.md) later took PAO1 to 55,397,
and the mean to 1.01. HG002's gain comes from
the rules for alleles. Baxter's lead is a single join: several variants below gave 4,594 to 5,528.

## The census

Each open end was mapped to the reference, with its last votes and the pile-up of the reads there.

| Set | Cause of the breaks | What became of them |
|---|---|---|
| PAO1 | 20% of the bases lie in tails of quality 2, whose errors recur on one strand | Trimmed: 28 contigs became 10 |
| | Two hairpins that hardly a pair spans, with over 64 rare k-mers in a row | Rescue takes 128 steps |
| | Three more, where reads overlap by about 5 bases or not at all | They stay |
| | An exact repeat of 365 bases, with inserts of 231 ± 33. Beside it, a tandem repeat and an error in an anchor's last bases | The repeats stay |
| Baxter | Dips to one read, or to an overlap of under 24 bases | Some are crossed |
| | About 40 places without any overlap, and transposons | They stay |
| HG002 | Two heterozygous places | Gone |
| 1 kb of *E. coli* | None | |
| A deep mixture of viral strains | The spectrum has no peak, so errors that recur 10 to 30 times stay solid | **Not cured.** The longest contig has 1.6 of 10 kb, and 2.9 with `--min-count 30` |

No mapped pair spans PAO1's repeat. Both of its copies lie within 5 kb, so there is only one way to pass through both, and I
suppose that SPAdes takes it. So do we, now. Overlapping mates and short inserts caused no break.

## Tails

The parser notes where each read's low-quality tail begins, by the rule of BWA and cutadapt, and a batch keeps that length. It
costs two bytes for a read that has a tail and none for another, which is 6% of PAO1's saved bytes. All ways in share the parser.
Limits from 3 to 15 gave the same figures on PAO1, 20 nearly so, and 25 an NGA50 of 19,770. I chose 15 because it lies above the
lowest bin of the sequencers that bin their scores. Letting the extensions use the untrimmed reads gave 9,648.

`thresh simulate --dephasing 0.6` makes such tails. On a haploid of 3 Mb with PAO1's library, auNG rose from 33,754 to 419,171,
and cuts fell from 17.3 to 1.3. With `--single` it rose from 4,472 to 55,039, and PAO1's NGA50 from 398 to 1,197.

## Dips

An extension stopped as soon as fewer than two reads agreed. These rules let it go on, on `thin` at 10 Mb:

| One read may carry an extension | Score |
|---|---|
| Never | 81.3 / 4,875 / 7.2 |
| Always, if two reads agree again later | 84.6 / 6,784 / 30.2 |
| The same, at open ends only | 84.2 / 7,690 / 18.2 |
| The same, for up to 20 bases (`79f04d3`) | 82.9 / 6,867 / 7.4 |
| For up to 128, if the next anchor begins in the first 20; and mates placed by 10 bases | 84.6 / 7,922 / 7.8 |
| The same, but only from anchors of over 2k k-mers (**kept**) | 82.4 / 7,811 / 6.2 |

The last two rows also have the repeated extension below. The second row fails because one read's bases replace those of a
neighbour's sound extension. Letting short anchors cross 20 bases (`be0b879`) looked harmless at 10 Mb, and raised the cuts of
`noisy` from 4.9 to 7.1 at 20 Mb: such an anchor is often a recurring error, each of whose reads comes from another copy.
Without a check for tandem repeats, one read guessed the length of an array, and a test caught it.

**Dips that no pair spans** are beyond any extension. `--dropouts-per-mb 50` makes them. The round at k=25 closes most, but ran only
for thin reads. It now also runs for a genome that is 85% unique and has at most two billion k-mers in its reads. That took the haploid from
19,900 to 345,619 with dropouts, and to a single contig with tails. It changed nothing for HG002, or for simulated reads of *A. lyrata*, which
both pay for the second round.

## Short reads

2x75 reads of `wheat` scored 61 / 3,585. I expected a smaller k to help, and it hurt: 2,183 at k=41, against 3,864 at 61. The cause
is that mates lie 250 bases from their anchor, and only a long anchor or chain has reads for the bases in between. So chains grow
outwards from long anchors, a little with each extension: 3,864, 8,928 and 10,195 after one, three and six. Open ends are now
extended again until that joins under an eighth of them. At 2x150 and 40x this adds no pass, and `thin` gets one more.
The genome fraction is still only 70%, since at k=61 the young transposons have no anchors.

## Cuts

On `noisy`, all eight lone anchors with under half of a copy's depth and k to 2k k-mers were false, with 24 of the 62 cuts. They
are no longer written. On `thin`, many cuts were switches at a variant that two copies share, and whose depth is by chance that of
one. Such an anchor is no longer joined by its own extension alone, which cost a tenth of the auNG and removed a quarter of the cuts.
Refusing a join that the end's own extension contradicts removed 0.6 cuts on `thin` and added 0.5 on `noisy`, and is not done.

| 20 Mb, mean auNG and worst cuts of seeds 1 to 3 | `8f81d83` | `0133b95` |
|---|---|---|
| `wheat` | 18,118 / 0.6 | 18,091 / 0.5 |
| `deep` | 13,098 / 2.3 | 13,115 / 2.2 |
| `noisy` | 15,324 / 5.6 | 15,348 / 5.2 |
| `thin` | 4,879 / 6.7 | 6,838 / 6.5 |
| `outbred` | 8,927 / 6.1 | 13,939 / 3.0 |

The new commit has other changes too. Seeds 4 and 5, which were run only at the end, have 4.6 and 5.0 cuts on `noisy`, and 5.7 and 5.6
on `thin`. `thin` takes 9.4 CPU seconds instead of 7.4. Thin reads of a real genome still have many wrong bases: *A. lyrata* at
2x100 and 13x has 30 cuts a Mb, nearly all inside unitigs.
