# Leading on whole real genomes: ends that overlap, and uneven variants

**The reach of one read [has since changed](thin-samples.md#the-rules-for-mostly-unique-genomes-again), and several of these rules [were withdrawn](undoing-risky-joins.md).**

## The problem

On whole bacteria, the contigs of `a0476b4d` were shorter than those of MEGAHIT and SPAdes. Two samples were used here: *Listeria* (MiSeq, Nextera, 37x) and
*S. aureus* (NextSeq, Nextera, 13x). Three other isolates were kept for checking, and were not seen. Every figure is of one run, and one join can move an NGA50 of *Listeria* by a tenth.
Unless QUAST is named, NGA50 and auNGA are by a quick script over minimap2, which breaks at fewer places.

## The census

Every break between two contigs was mapped to the reference, with the anchors there, their extensions and the aligned reads. MEGAHIT crossed 25 of 100 in *Listeria*, and 120 of 889 in *S. aureus*.

| Cause | How it shows | What became of it |
|---|---|---|
| The two sides of a dip overlap by less than k, and no pair spans it | Both ends run out of reads. About 20 of the 25 | Their tips are overlapped |
| One read is all that crosses | The extension had it, and dropped it | It is kept |
| An error of PCR in two overlapping mates, in a dip | It counts as two reads on both strands. The round at k=25 forks there and carries nothing, or the votes are three against two | The tips overlap with a mismatch; three outvote two |
| A variant in a sixth to a third of the reads | Too deep for an error, too uneven for an allele | It is set aside or merged |
| A read that overlaps each side by less than k | It is placed in no anchor. Most of the 57 plain breaks of *S. aureus* that were then left | **Open** |
| Repeats whose depth is misjudged | Nextera's depth varies by a third within 500 bases | **Open** |

I expected repeats, and nearly all were dips. A transposase cuts at few places, so the depth falls from 30 to 2 within a few bases. The aligned reads gave the most that closing dips can gain:

| NG50 in kb, if every break is closed at which reads overlap by | Now | 30 | 24 | 20 | 16 | 12 |
|---|---|---|---|---|---|---|
| *Listeria* | 60 | 85 | 85 | 94 | 101 | 112 |
| *S. aureus* | 4.0 | 4.5 | 4.6 | 4.8 | 5.4 | 5.6 |
| The same, only where a pair spans it too | 60; 4.0 | 75; 4.4 | 75; 4.5 | 75; 4.6 | 75; 4.8 | 75; 5.2 |

So the gain lies below any k that a graph can use, and pairs cannot vouch for it. Other series of k gave 4.0 to 4.2 kb, and `-k 17,25,59` seven misjoins.

## The rules

All hold only if the guess shows a mostly unique genome. In an inbred hexaploid at 13x, overlapping the tips added 1% of auNG and a fifth more cuts. So the main job takes no further step.
Nor do they hold with `-k`, which fills no gaps, or with `--haplotypes keep`.

1. **[Tips that overlap](../crates/rules/src/pairs/overlaps.rs) are joined.** The overlap needs 17 bits more than it takes to name one tip, which is 12 bases in *Listeria* and 14 in *S. aureus*.
   The limit grows with the number of open ends, so that a join is as safe in a large genome. It takes four steps.
2. **An extension keeps what one read has called.**
3. **Three reads outvote two.**
4. **Variants are always looked for.** A bubble is merged if one arm is thin and has half of the other's depth or less. A fork whose branches meet again needs no more evidence than in a heterozygous sample.
5. **Cleaning sets a minor variant aside,** if it has 35% of a copy or less, and its fork has at most one and a half copies.

| auNGA in kb, each rule added to those above | *Listeria* | *S. aureus* | *Listeria* with 17% of a second strain | With rare variants in 30% of the reads |
|---|---|---|---|---|
| `a0476b4d` | 79 | 5.76 | 38 | 33 |
| Tips, with what one read has called | 97 | 6.72 | 58 | |
| That read may also name an anchor | 97 | 6.81 | 59 | |
| Variants are looked for | | 6.83 | 65 | 74, without the tips |
| Three outvote two | | 6.85 | 65 | |
| Minor variants in cleaning | 95 | 6.85 | 72 | 90 |
| With the limits that tests then called for | 98 | 6.81 | 74 | 78 |

The two mixtures are the real reads, with substitutions put into a share of the fragments. Without the tips, the last rules give *S. aureus* 6.12, and without rule 2 they give 6.61.

## The result

| QUAST 5.2: NGA50 in kb (misassemblies) | `a0476b4d` | Now | MEGAHIT 1.2.9 | SPAdes 3.15 | Now over the best |
|---|---|---|---|---|---|
| *Listeria* | 60 (4) | 99.5 (3) | 83.9 (2) | 76.0 (2) | 1.19 |
| *S. aureus* | 4.0 (2) | 4.79 (3) | 4.42 (8) | 4.52 (7) | 1.06 |

The geometric mean is 1.12, where the aim was 1.2. These two samples chose the rules, and versions of the rules that differ little gave *Listeria* 85 to 99 kb, so other isolates will gain less surely.
The new misassembly of *S. aureus* adds 350 bases to a contig of 800. It has 9 mismatches in 100 kb for 7, and the peers have 23 and 25. The three small real sets keep their NGA50.

On two fresh seeds, 48 awkward samples have an NG50 of 48.4 and 63.8 kb for 46.1 and 59.5. They have 151 and 124 wrong 31-mers in a million for 119 and 110, and lose 98 and 141 alleles for 95 and 131.
The ten ordinary samples keep their figures.

## What went wrong, and what was not taken

| Tried | What it gave |
|---|---|
| 24 bits for 28 in *S. aureus* | Six more joins and two more misjoins. Chance would give a quarter of one, so short repeats decide |
| Any base where two single reads disagree | 2% of auNGA, for 50 more wrong bases |
| Treating the sample as heterozygous throughout | 4% of auNGA and two misjoins in *S. aureus*; 89 wrong bases for none in 2 Mb of rice at 24x |
| Expecting further alleles beside one merged variant | The mixture with rare variants has 90 kb for 77. But an even PCR library gets 4.8 cuts a Mb for 2.4 |
| Tips whose extension has run into an anchor, or lies in a tandem repeat | An array of three units lost one, and one of two gained one |
| Minor variants in thin reads | 209 wrong bases for 34 in rice at 11x |
| Minor variants of under k k-mers, or at forks of two copies | An array lost a unit, and true variants of repeats left the graph |
| Clipping the outermost bases of a tip; a first round at k=21; a last k that is 14 less | Nothing, or under 3% |

**An array gained a unit.** At first only the 100 bases on each side of an overlap were searched for a tandem repeat. In `mates_that_skip_the_second_unit_of_an_array_are_not_taken_for_an_allele`,
two units of 254 bases with an allele in each were then written as three. Switching the rules off one at a time showed that the tips made that join. Both tips are now searched whole.
So tips with any direct repeat of 24 bases stay open. The figures here are from before that change, and its cost on real reads was not measured. A unit that is longer than both tips together still goes unseen.

**The cost.** Two molecules are joined if one ends in just the bases that the other begins with, and no third end has them. The tests in `crates/pairs` that forbid this, and a long dip on one read, give `-k`, so they hold only the cautious rules.
A base that rests on one read is as often wrong as that read. An even PCR library of 3 Mb has 2.7 cuts a Mb for 1.7, which is three more cuts.
Of its three wrong places without these rules, two lie within a thin anchor beside a repeat, so no rule for the extensions would mend them. That issue stays open.

**What I would try next** is to recruit reads for the tips by a word of about 20 bases, in one more scan. That is the first of the open causes, and the bound above puts it at about a tenth of the NGA50.

`thresh simulate --cut-sites` and `--second-haplotype` make the two traits.

## No round at k=25 for old repeats

A haploid of 85% old transposons passed for mostly unique, since 57% of its 31-mers have one copy. Its round at k=25 doubled the time, and its unitigs were too short to be carried.
A higher limit on that share would take the round from a bacterium with a deep plasmid. But a molecule weighs the same at any k, and old repeats do not:

| The share that has one copy at k=31, over that at 63 | |
|---|---|
| That haploid, and haploid `plant` | 0.71 to 0.78 |
| **The limit** | **0.85** |
| 40% of transposons | 0.92 |
| Rice, and six sets of real reads | 1.0 or more |

At 6 Mb, that haploid now takes 6.2 CPU seconds, and 11.7 with the round. Its exact auNG is 33.8 kb for 33.5, with 1.0 cuts a Mb for 1.2. The real samples keep their round.
