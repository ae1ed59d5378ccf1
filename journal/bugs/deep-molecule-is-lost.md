# A plastid or a plasmid vanished from about 5,000x on, and its errors became contigs

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A circle beside a genome at 40x was whole at 3,000x and absent at 6,000x, with exit 0 and no warning
(`assembly/deep-molecule-is-lost`).

**Cause.** The thresholds follow the nucleus. The molecule's errors recur above them, and cut it at every base. The filter
left them out, but joined nothing, and the pieces were too short to be anchors.

**Fix.** Cleaning removes a short branch that is *faint*: fifty times rarer than another, and within what errors in that
one's reads reach. The limit rises with the length of the deeper branch, since a repeat of many copies has true variants
everywhere and so has no long deep unitig. Errors have errors of their own, so cleaning takes up to eight passes, and from
the fourth on one faint end beside an unbranched stretch is enough. The report no longer takes those errors for genome, for a contaminant or for
missing k-mers, if the contigs show what they are.

A circle of 3 kb beside 500 kb of repeats, with pairs of 150 bases and 0.2% errors, unless the row says otherwise. Each has a fresh seed.

| Sample | Whole | Wrong contigs |
|---|---|---|
| 3,000x, 6,000x, 10,000x, 20,000x and 50,000x | Yes | 0 |
| 50,000x beside a hexaploid, beside unique sequence, and alone; 10,000x alone | Yes | 0 |
| 50,000x with 0.1%, 0.5% and 1% errors; 20,000x with 1% | Yes | 0 |
| 50,000x beside 15x; 20,000x beside 100x; a circle of 20 kb at 20,000x | Yes | 0 |
| Single reads at 10,000x and 50,000x; `-k 31` and reads of 100 bases at 50,000x | Yes | 0 |
| Error rates that vary with the context, log-normally with σ = 0.5, at 50,000x | Yes | 0 |
| σ = 1, at 6,000x | Yes | 0 |
| σ = 1, at 20,000x | **56%**, with a warning that the contigs add up to too little | **5** |
| σ = 1, at 50,000x | **Absent**, with that warning | 0 |

A limit 2.5 times as high mends both, but costs the hexaploid of 40 Mb below 0.7% of its genome, because true variants of
young transposons go too. That was left at first. So was this: where the molecule has
nine tenths of the reads and the nucleus is thin or noisy, or absent, the profile takes the molecule's errors for the genome. The contigs are right,
but the estimates and the completeness are not, and a warning may speak of a mixture.

**Test.** `a_deep_molecule_is_whole_and_its_errors_make_no_contig` found no contig of the circle without the fix.
`a_deep_molecule_is_whole_from_noisy_reads_and_from_single_ones` found dozens of wrong ones, and
`the_errors_of_a_deep_molecule_are_taken_neither_for_genome_nor_for_a_contaminant` a false warning.

**Cost.** Up to seven more passes of cleaning, which touch only what has changed. Some true variants of very young, very
frequent transposons are removed. In a hexaploid of 40 Mb with 4,000 copies of one family, the genome fraction
fell from 87.88 to 87.78% and the auNG from 13,905 to 13,880, with the same cuts.

**Changed tests.** `a_bubble_that_errors_in_a_deep_repeat_explain_is_not_written_and_still_stops_walks` demanded the bug: that a count of
3 beside 10,000 cut the sequence. It now demands the whole sequence there, and the old result beside a count of 140.

**Independent check.** Circles from 2,500x to 20,000x lost no 31-mer beside nuclear copies of themselves, beside a relative at 40x, and with an inverted
repeat. Three nodes and `reference` gave the same bytes for the two samples that were compared. But the fix
[removes true variants of the nuclear copies](nuclear-copies-of-a-deep-molecule-lose-their-variants.md), and one of seven such samples had an inexact contig.
[Uneven errors](deep-molecule-with-uneven-errors-is-lost.md) and [the estimates](very-deep-reads-give-false-figures.md) were still wrong too. All three have since
been mended. The changed test is as strict: it compares exact contigs, and keeps both old outcomes.
