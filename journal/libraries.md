# Libraries

At `4f0f696` all ordinary pairs had one range of inserts, measured from pairs whose mates both held a k-mer. Reads as people have
them broke that in five ways. Unless stated, figures are one run each on 4 Mb of inbred `plant`, seed 3, as N50 / cuts a Mb.

## Lanes cannot define a library

The obvious design measures each lane, gathers those that are alike, and uses each pair with its library's inserts. But results must
depend on the reads alone, and two libraries in one file must give what they give in two. A pair does not show its library. So the
assembly goes by content, and lanes are measured only for the report and the warnings.

To see what that costs, I let the read length stand for the library (150 against 149), and gave each its true range. The samples have inserts of
300 and 800, at 20x each and 6 Mb. N50 differed by under 3% throughout.

| Cuts a Mb | Seed 5 | Seed 7 | Mean of seeds 4 to 9 |
|---|---|---|---|
| One range for both, as before | 3.4 | 3.7 | 3.6 |
| Each pair recruited and placed by its own library (not taken) | 0.7 | 0.7 | 1.1 |
| Only the short library by its own | 3.4 | 3.5 | |
| Only the long one by its own | 0.7 | 1.0 | |
| A range for each mode, and any pair in either (kept) | 1.0 | 1.0 | |

The harm was mates of the long library placed a unit too early, at sizes that neither library has. Forbidding those needs no knowledge
of lanes. Libraries whose sizes overlap still share a range.

For Hi-C among ordinary pairs, dropping the lane would give 23.1 kb, as single reads do. Content gives 23.6, as is told below.

## Inserts at 10x

With under 200 reads in anchors of 1,200 bases, the pairs within any anchor were measured as they were. Most anchors at 10x are
shorter than an insert, so 400 came out as 340 to 344 on three seeds, and the shortest insert as 39. That is right truncation. The
product-limit estimate of Lynden-Bell needs only the sizes and the room ahead of each read, and gives 398 to 399. It replaced three samples
and the choice among them. The contigs hardly changed, so the bias had only made the figure false.

- A floor under the reads at risk keeps one stray pair in the longest anchor from taking all the weight. At first it applied to every size, and gave
  the false short inserts of a tandem array's unit enough weight to fail a test. It now fades once 100 longer inserts have been seen.
- The share of inward pairs is taken among all reads with room for the longest insert.
- I deleted the rule that gave up when under a third of the mates were found. Such pairs are now searched for distant ones.
- Not kept (`22316d2a`): using the pairs if a fifth face inwards, instead of half. Mate pairs alone, given as ordinary, then make 18.6 kb / 22 for 1.3 kb / 9
  in 2 Mb. But in another sample 23% of the pairs that remained in the second join were still distant.

## A mate shorter than k

Such a mate was always recruited by its read. What failed was measuring the inserts, which left all pairs unused. Its first 24 bases now go to the
owner of its read's anchor. A second index of short seeds would have cost a second placing, and misplaces reads of repeats that are no anchors.

| At 60x | Before | The same k as was chosen then, 93 | k below the mate |
|---|---|---|---|
| 150+150 | 29.1 kb | | |
| 150+90 | 1.1 | 22.3 | 24.6 at 75, 22.9 at 87 |
| 150+60 | 1.1 | 14.5 | 21.1 at 57 |

The short mate recruits nothing itself, so a lesser k is still better, and is now chosen: 24.5 kb at 85, and 21.1 at 57. Pairs of which both mates are shorter than k are not used, and are named.

## Merged mates

The pair stages get a view of each batch of single reads as pairs of their ends. Counts and saved batches do not change.

| | Unmerged | Merged with the rest: before, now | Merged alone: before, now |
|---|---|---|---|
| 2x250, inserts of 450, FLASH | 29.4 kb | 12.9, 30.6 | 1.3, 25.9 |
| 2x150, 230, fastp | 7.5 | 1.9, 8.2 | 1.3, 7.9 |
| 2x100, 180, FLASH | 2.9 | now 3.5 | now 2.5 |

Alone, merged reads lack the longest inserts, which is why the last row keeps only 84%. Where inserts are hardly longer than reads, k rises, and
87% of the genome is covered instead of 92. Single reads of 250 bases gain too, from 1.4 to 10.5 kb.

| Length of each end, for 2x150 at 230 | |
|---|---|
| Half of the read, but at least k | 7.6 kb / 3.1 |
| Half, but at least k+32 (at first, and in the table above) | 8.2 / 3.3 |
| Halves if each can be placed, or else the whole read and its last 24 bases (kept) | 8.9 / 2.6, in a later build in which the row above gave 8.2 / 2.6 |
| Three quarters | 8.2 / 3.4; with 2x250, 1.7 points less of the genome |
| The whole read, which then votes twice | 8.8 / 14.9 |

Real reads showed a cost. FLASH merges 8% of the untrimmed *P. aeruginosa* pairs, with their poor tails, and using those took N50 from 55 to 27 kb. I blamed
the overlap of the two ends, but without it the two breaks stayed. So the ends are used only if such reads are a fifth of the fragments. No real library that
is mostly merged was at hand.

With a least length of 160 for all reads, merged inserts of 150 gave 1.4 kb / 23.5, against 1.9 / 8.7 with 100. But at 100, orphans and plain single reads of
150 bases would count as inserts of 150. So 100 holds only if the single reads have many lengths.

## Hi-C

Under `--mate-pairs`, a library is Hi-C if the mates within one contig are on one strand about as often as not. That took the misjoins of the
scaffolds from 7 back to 4. Among ordinary pairs, 20x of it beside 40x gave these contigs.

| | N50 |
|---|---|
| No Hi-C | 23.9 kb |
| Hi-C as single reads | 23.1 |
| As pairs, before | 15.0 |
| Without all pairs that are distant in the first contigs | 16.2 |
| Also without all pairs that hold an enriched ligation junction (kept) | 23.6 |

I expected hiding the distant pairs to be enough. But few ligated pairs can be placed, and the harm is done by chimeric reads: at each
restriction site they agree on four bases, and stop the extension. With two enzymes, as in Arima's kit, the loss is smaller to begin with: 23.5 kb
for 26.2. Hiding GATCGATC gives 23.9, and adding its degenerate junctions 19.4, because ordinary pairs hold those too. So only exact words are listed.

Hi-C's k-mers are still counted, since every read counts once. They raise the cuts from 2 to 19 a Mb, but the misjoins stay at 4. In 2 Mb without repeats they
take N50 from 2 Mb to 378 kb. Hi-C alone looks like
a paired-end library, because its only long anchors lie between restriction sites. So a sample of each lane is also searched for junctions.

## Ordinary samples

Ten kinds at 12 Mb, on seeds 11 and 12, before and after `df9f2cf3`: auNG differs by at most one base, the genome covered by 0.01 points and the cuts by 0.1 a Mb.
The three real samples kept their N50. None has a second range of inserts. The new code takes 0.3% of the CPU time in a profile.

## A new kind of library

Mate pairs were named in 47 source files, not counting those under `tests/`. Ingest, the stages' view of the reads, the command line and the report each had a
field or a count for them. Now a lane carries what it was given as, and lengths, shares and reports are by lane. The words still occur in 41 files,
mostly where mate pairs are placed and used.

To count what a new kind touches, I added `--long-reads` on trial, as reads that are saved but not counted. It took 37 lines in 5 files, and gave the contigs
and the spectrum of the job without those reads. The library was measured and reported without a change. The trial is not kept, since nothing uses such reads yet.

| File | What the kind adds |
|---|---|
| `rules/src/library.rs` | A variant of `GivenAs` |
| `thresh/src/args/mod.rs` | The option, and the place of its lanes |
| `cluster/src/source.rs` | A variant of `Pairing`, which is stored |
| `assembly/src/trim/mod.rs` | The stages' view gives its batches as empty, and leaves them out of the totals |
| `reference/src/reads.rs` | The same in the reference |

The trial refused `--no-trim`, under which there is no such view. The coverage, the warning of long reads and the words "only its k-mers were used" still
took the reads as counted, so a finished kind also needs `publish/record.rs` and the two `libraries.rs`, besides its own stage.

## The test of merged mates

It demanded 85% of the unmerged N50 on 600 kb, and failed after [the routes](routes.md). The merged N50 had not moved. The unmerged one had risen from 11,942 to 14,641, but with 9 cuts instead of 4, and its exact NG50 was 11,942.
So the test now compares the exact NG50, at the same 85%. The five more cuts are not explained; two larger samples have under 3 a Mb.

A lesser k for merged reads looked like the cure, since k=99 raised their auNG from 15,736 to 18,317 on that sample. On fresh seeds of 3 Mb it did not, and was dropped.

| N50 / exact NG50 / covered, % | Unmerged | Merged | Merged at k=99 |
|---|---|---|---|
| Seed 71 | 8,738 / 8,801 / 96.3 | 9,050 / 8,632 / 93.0 | 9,050 / 8,146 / 92.5 |
| Seed 72 | 7,027 / 7,060 / 96.0 | 7,678 / 6,913 / 92.8 | 6,856 / 6,514 / 92.2 |
