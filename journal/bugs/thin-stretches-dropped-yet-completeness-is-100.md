# Thinly read stretches were dropped, and the completeness did not show it

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Of stretches at 6x in a genome of repeats at 40x, 21% was written, and `kmer_completeness` was 100.0% for a
true 96.5% (`figures/thin-stretches-dropped-yet-completeness-is-100`).

**Cause.** Such a genome was counted once, at a k for which 6x is far too little. The completeness left out every k-mer
below the valley of the spectrum.

**Fix.** Pairs always get a round that fills gaps first. Its k is 25 if most of the genome is unique, and otherwise a little
over half of the last k, since the unitigs of a polyploid at 25 are too short to be carried. The first of several rounds
takes the least threshold that adds no more than half as many k-mers again. The completeness counts every sampled k-mer that
was read twice, unless the contigs or the sample have a variant of it that shows it to be an error.

Fifteen stretches of 2 kb at 6x in 40x, with pairs of 150 bases and 0.2% errors, unless the row says otherwise. Each has a fresh seed.

| Sample | Written before, % | Now | Completeness before: given, true | Now |
|---|---|---|---|---|
| Repeats | 22 | 95 | 100.0, 96.5 | 99.9, 99.8 |
| At 4x | 3 | **76** | 100.0, 95.6 | 99.7, 98.9 |
| At 8x | 33 | 99 | 100.0, 97.0 | 100.0, 100.0 |
| In 100x | 5 | 97 | 100.0, 95.8 | 99.9, 99.8 |
| Reads of 100 bases | 4 | 96 | 99.9, 95.6 | 99.8, 99.8 |
| 0.8% errors | 24 | **75** | 100.0, 96.6 | 99.3, 98.9 |
| Single reads | 5 | **67** | 100.0, 95.6 | 98.9, 98.4 |
| No repeats | 95 | 96 | 100.0, 99.8 | 100.0, 99.9 |
| A diploid at 0.5% | 48 | **84** | 85.6, 81.0 | 86.7, 85.0 |
| A hexaploid, thin in all subgenomes | 20 | **67** | 99.2, 92.6 | **98.5, 96.9** |
| The same at 10x | 87 | 93 | 99.8, 98.8 | 99.7, 99.3 |

**What is left.** In a polyploid no k suits 6x: 25, 41, 51 and 63 gave 33, 44, 61 and 76%, and three rounds no more. Three
fifths of the last k gave 73%, but made three cuts in one thin place of `inbred_plant`, which failed its floor. The completeness
takes a thin k-mer for an error if its homoeologue is in the contigs.

The contigs of the rice hybrid, HG002 and Baxter are the same letter for letter. PAO1 keeps its N50, and has five contigs
for four, with 99.5% of the reference's 31-mers for 99.65%.

**Test.** Without the fix, `thin_stretches_of_a_genome_of_repeats_are_written` found 11%, and
`the_completeness_shows_the_thin_stretches_that_a_given_k_loses` was given 99.96% for 90.8%.

**Cost.** A genome of repeats is counted twice. In a build with checks, `wheat` of 3 Mb takes 7.7 processor seconds for 4.4, and a
hexaploid of 10 Mb 23.6 for 14.8. Four nodes send 208 MB for 138, which `plan` now foresees. Simulated reads with even coverage
gain nothing by it, and `-k` with one value saves it. `spectrum.tsv` and lookups are of the first, smaller k.

**Changed tests.** In `each_cause_of_a_poor_assembly_has_its_warning`, `--min-count 16` no longer makes a poor assembly. The
case now also gives `-k 103`, which was the default there.

**Independent check.** Of stretches of 1 kb at 7x in 60x, with reads of 125 bases and 0.4% errors, 99% is written, against 8%. No contig is inexact, the
completeness of 99.8% is true, and three nodes and `reference` give the same bytes. [The hexaploid](thin-stretches-are-still-partly-lost.md) has since been partly mended, and the
guide no longer excepts it from the completeness. The changed test is sound: it demands the same warning of the same k. Without `-k`, `--min-count 16` now
gives 98% of the k-mers and an N50 of 7.7 kb for 17.0, and no warning.
