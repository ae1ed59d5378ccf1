# Using the pairs

**The design stands, but several of its limits have been replaced:** those for [alleles](alleles.md), [the index](bytes-of-the-pairs.md#how-many-k-mers-to-index), [dips and further passes](real-reads.md#dips) and [tandem repeats](repeats-in-real-genomes.md).

## The problem

Unitigs stop at every repeat longer than k, and k stops at 127. On `wheat` at 20 Mb, three rounds gave an exact auNG of
1,449. The unitigs of the true genome at k=351, about what an insert of 400 can span, have 16,469. An earlier throwaway
trial had reached 10,168 after one round, by extending each unitig with the mates of its reads.

Scores below are genome fraction / exact auNG / cuts per Mb, at 20 Mb and seed 1, one run each. The rules were chosen on
that seed. The figures on fresh seeds are in [a later entry](first-with-pairs.md#the-contigs). The prototypes read the unitigs of `1e8ecc8`, and
reads that fastp had trimmed. They are in `bench/prototypes/` at commit `3a07c09`.

## How to decide a join

Both designs extend each end by the consensus of its reads' mates. They differ in what they do with the extensions.

**Mutual hits** (`mutual.rs`), as in the trial. Two ends are joined if each one's extension runs into the other first.
Joined unitigs pool their reads, and the next pass tries again.

| `wheat`, k=111, three passes | Score |
|---|---|
| Every unitig of up to four copies' depth is an anchor | 91.8 / 8,590 / 8.8 |
| Only those of 50 k-mers or more | 91.5 / 11,202 / 0.8 |
| 20 k-mers or more, and an end that merely ran out of reads accepts the other's word | 92.6 / 11,285 / 0.9 |
| The same, going on where the majority is 3 to 1, with flanks on short contigs | 95.8 / 14,392 / 3.8 |
| The same with anchors of at most 1.6 copies | 95.4 / 16,285 / 1.7 |

A census of the breaks showed why. The commonest avoidable break was an end that had been joined to a short two-copy
unitig, whose few reads happened to come from one copy. Nothing in a mutual hit can notice that. The evidence is
elsewhere: the neighbours of *both* copies run into that unitig.

**Threading** (`threading.rs`, and what is built). Each extension is treated as a long read, and becomes a path through
the anchors. An end that is reached from two different neighbours belongs to a repeat. Repeats are set aside, the paths
step over them, and ends with one neighbour are joined.

| One round | Mutual hits, best | Threading | Threading, one pass only | Without setting repeats aside |
|---|---|---|---|---|
| `wheat`, k=111 | 95.4 / 16,285 / 1.7 | 95.6 / 17,999 / 2.2 | 94.9 / 17,667 / 2.2 | 95.6 / 11,248 / 2.5 |
| `thin`, k=63 | 80.3 / 2,780 / 9.7 | 81.6 / 5,089 / 8.0 | 78.0 / 3,251 / 9.3 | |
| `deep`, k=111 | | 93.0 / 14,192 / 4.0 | 91.6 / 13,305 / 3.7 | |
| `noisy`, k=95 | | 93.5 / 15,269 / 23.9 | 92.2 / 13,867 / 24.2 | |

Threading wins, and it has fewer cases: there is no difference between a mutual and a one-sided hit, and one extension
that passes three anchors joins all three. It also gives alleles a natural place, as two neighbours of half depth.

A second pass, in which an open end borrows the reads of the anchors behind it, adds 2% on `wheat` and 57% on `thin`, for
a fourteenth of the first pass's extensions. A third added 2% on `thin`, and is not made.

## Votes on the unitig graph

The other way to extend an end compares no bases. Each read becomes a list of unitigs. A walk from the anchor enters the
successor that most of the anchor's reads and mates have at a plausible distance, if it leads by 3 to 1. The prototype is
`crates/reference/src/pairs/votes.rs` at commit `1ddcc2d`. It replaces only the extension, and keeps the anchors, the threading
and the second pass. Both designs ran on the same graphs, before the [rule for flanks in tandem repeats](pairs-quality.md#other-inserts).

| | `wheat` | `thin` |
|---|---|---|
| Consensus of bases, at the default k | 95.1 / 17,937 / 1.2 | 79.8 / 4,810 / 6.1 |
| Votes, at the same k, with two needed at a branch | 85.4 / 10,459 / 1.3 | 76.0 / 2,782 / 12.8 |
| With one needed | 88.5 / 13,139 / 8.8 | 82.0 / 3,896 / 49.7 |
| With two, at the best of the smaller k that were tried | 87.9 / 14,743 / 0.4 (k=79; 14,587 at 63) | 73.7 / 3,014 / 14.9 (k=43) |
| With two, following a unitig to its end whether or not the voters cover it | 86.2 / 10,686 / 6.5 | 75.9 / 2,811 / 86.7 |

The consensus is kept. At their best k, votes give 18% less auNG and 7 points less genome on `wheat`, though with fewer cuts, and 37%
less auNG with more cuts on `thin`. A mate can vote only where it has a whole k-mer without an error, which is 40 places
of a 150-base read at k=111, whereas it votes on nearly all of its bases in the consensus. A walk also cannot cross a gap in the graph.
Votes need every k-mer of a read to be looked up, and not just two. The prototype was not tuned for speed, so times were not compared.

## How many k-mers of a read to look up

The trial looked up all 40 k-mers of each read. With only the first and the last, mutual hits scored 10,036 against
9,989. Those two cover every base of the read, and a unique unitig is nearly always longer than 40 k-mers. So a pair costs
four lookups of 16 bytes. Only 0.9 mates and 0.3 overhangs a pair then travel, because most reads lie in repeats or far
from an end. The index holds fingerprints and is separate from the k-mer table, which is freed before the pairs begin.

**A smaller index.** The index is the largest thing that the pairs send and spill: 1.1 GB for 100 Mb. It can hold only
the k-mers whose first and last base stand in some relation, if reads and extensions then ask for their outermost such
k-mer. That shortens the reach of a pair by a few bases. `wheat` at 100 Mb, a fresh seed, 8 nodes on 32 quiet cores, three
runs each in turn:

| K-mers indexed | Anchoring, s | Whole job, s | Score | `deep` at 20 Mb | `thin` |
|---|---|---|---|---|---|
| All | 0.68 to 0.72 | 4.52 to 4.83 | 92.6 / 18,244 / 1.3 | 13,914 | 4,805 |
| Half, which is kept | 0.57 to 0.59 | 4.48 to 4.75 | 92.4 / 18,124 / 1.3 | 13,747 | 4,716 |
| A quarter, at `dbad56e` | 0.50 to 0.53 | 4.47 to 4.63 | 92.0 / 17,786 / 1.2 | 13,111 | 4,550 |

The gain is clear in its own phase, and within the noise of the whole job. The same commit stopped searching for the seeds
of mates that are already placed, which did not show in the time of extending and was taken out again.

## Wrong guesses

- **I took the remaining disagreements for chimeric unitigs,** half unique and half repeat. Printing the true copy number
  along them showed that nearly all were unique, with votes like 13 to 2. The dissenters come from other copies of the
  family: one sequencing error turns the family's consensus into this copy's private k-mer. Hence the rule of 3 to 1.
  At 2 to 1, cuts rose from 3.8 to 13.8.
- **Preferring the reads anchored furthest back** gained 13% with mutual hits and nothing with threading.
- **Myers' A-statistic for choosing anchors** lost 7% on `wheat` and 27% on `thin` against a plain limit on depth.
  Threading finds the repeats that the limit lets in, so being strict only loses anchors. The statistic is kept for the one
  decision that has no second check, which is to go on through a heterozygous site.
- **Letting the majority of extensions settle an ambiguous end** changed nothing (18,019), and is not done.
- **Measuring inserts by the first k-mer of each mate** found no pairs at all in ART's MiSeq reads, whose first 50 bases
  are poor. Either k-mer serves now.
- **Demanding that two joined anchors agree where they overlap** is free in an inbred sample. On the real human reads it
  cut NGA50 from 67,932 to 22,888, since a unitig has whichever allele the graph kept. It is waived when alleles are
  collapsed.

## Errors, and what guards against each

| Cause | How it showed | Rule |
|---|---|---|
| An error that recurs in a large family makes a false unitig of k k-mers | 495 of 602 cuts on `noisy` were in contigs under 1 kb | Such an anchor is written alone only if mates extend it on both sides. That took 31.2 cuts a Mb to 5.5, and cost `wheat` one point of genome |
| Mates from a later turn of a tandem repeat are placed on the first, and vote for its exit | 7 false joins in 2.7 Mb of *Plasmodium* | Any disagreement in a tandem repeat blocks the end. Cuts fell from 4.5 to 0.4, and auNG by 9%. Trusting the oldest voters instead left 4 or 5 of the 7 |
| The same without any dissent, when the repeat is as long as the insert | 1 of 40 cases in the property test | Only the first occurrence of a seed can place a mate |
| A two-copy unitig as an anchor | 21 false joins on `deep` with a limit of 2.0 copies, 3 with 1.6 | The limit is 1.6. Longer deep unitigs are anchors, but any disagreement blocks them |
| PCR duplicates, or one read arriving twice | By reading | Reads with the same first bases in both mates count once |

## Which k

With threading, `wheat` is flat from k=103 to 111 (17,935 and 17,992), but the harder inputs want more coverage: `noisy`
has 10.8 cuts a Mb at k=101 and 4.6 at 91. At 12x the best k was near 60, where a k-mer is covered 6 times, and lowering k
to 47 for more coverage lost a fifth. So the coverage that is demanded rises with k: 2 + 0.08 k.

**One round against two.** On `thin`, k=31 and 63 gave 80.9 / 5,204 / 7.3, against 80.1 / 4,896 / 7.1 for k=59 alone.
That is 6% for a second pass over the reads, and it is not made by default. `-k` still takes a series.

## Where contigs still end

The gaps between neighbouring contigs of 1,500 bases or more, on `wheat` with threading. The gap is measured between the
nearest k-mers that are unique in the genome.

| Gap between unique sequence | Breaks | Cause |
|---|---|---|
| Under 350 bases | Fewer than 12 of each kind | None in common. Mutual hits had about 650 |
| 350 to 450 | 189 | Too few inserts are long enough |
| 450 to 1,000 | 368 | No insert is long enough |
| Over 1,000, with short contigs in between | 923 | Young transposons, with several such gaps in a row |

So the contiguity that is left to gain needs longer inserts. The 5% of the genome that is not covered lies in the last
two rows, and in the satellites, which are 2%.
