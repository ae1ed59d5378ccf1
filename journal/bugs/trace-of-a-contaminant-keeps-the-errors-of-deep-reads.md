# A trace of a contaminant kept the errors of deep reads

**Found by.** An independent tester of the answers, a model. `4d8eec97` had it right.

**How it showed.** A sample at 60x had 3% of its reads from a contaminant at 2x. It got the threshold 2 and `low-coverage`, and up to 9% of its column were errors.

**Cause.** [Thin sequence](matrix-loses-every-gene-of-a-thinly-read-plant.md) counted once it had a sixth of the solid k-mers. At 60x, 3% of the reads are nearly two genomes.

**Fix.** It must also have a 25th of the reads, or twice the solid k-mers with its singletons. A real nucleus has hundreds of times those of its plastid.
The line was first at a twelfth, and another tester, a model, showed that a plant with 92% young repeats then lost its genes at 3x, with no warning.
That genes adjoin repeats in some reads is no way out: islands of 20 kb give about one such window among the 1,000.

**Test.** `a_trace_of_a_contaminant_leaves_the_threshold_of_deep_reads_as_it_is`. The tester's script holds on nine samples with 3%, at 40 to 100x.
`the_genes_of_a_thinly_read_plant_of_young_repeats_are_no_trace` has the other side. One case of `a_deep_plastid_does_not_set_the_threshold_of_a_thin_nucleus` was a sample with 1% of thin reads, and so demanded this very bug. Its nucleus is now twice as large.

**Larger contaminants.** Those still gave the threshold 2. Thin sequence with up to a quarter of the reads and 20 times the solid k-mers is now left out too, if the solid k-mers are those of a deep genome.
They must be over 180,000, as no plastid's are. And the reads that have any must have under a twelfth as many other k-mers that recur, since the copies of a repeat differ. Real reads of two species had 3 to 6%.
Up to two million solid k-mers may still be two organelles. Those must have one depth, and the line is at a 30th. Without that, 12 Mb of real *Arabidopsis* at 1x lost their genes beside a plastid and a mitochondrion.

| 60 fresh samples each | `4d8eec97` | Before | Now |
|---|---|---|---|
| 200 to 500 kb at 20 to 100x with 5 to 20% contaminants, that get the threshold 2 | 0 | 52 | 7 |
| 1 to 4 Mb at up to 5x, half of them beside organelles, that get more than 2 | 42 | 13 | 13 |
| The same with 80 or 90% young repeats | 48 | 15 | 16 |

The depth of the spectrum's valley does not part them: a plastid leaves it as empty as a genome does.
`a_large_contaminant_leaves_the_threshold_of_a_deep_genome_as_it_is` has both sides, and `a_plastid_and_a_mitochondrion_are_no_genome_beside_a_contaminant` the organelles.

**Cost.** Such samples take one more pass over the k-mers. A contaminant of over 4% beside a smaller genome still gives the threshold 2, with its warning.
Thin genes are lost without one if they have under 4% of the reads and twice the solid k-mers. So are those of a nucleus of a few Mb beside two organelles of like depth, or beside very young repeats.
To refuse every table with the warning would refuse most skims of plants, whose threshold of 2 is right.

**What is left.** 200 kb at 1.5x beside 135 kb at 100x may be a nucleus and its plastid, or a contaminant and the genome. The same reads need two thresholds.
[A script](../../tests/known/panels/small-thin-nucleus-passes-for-a-contaminant.sh) is expected to fail.
