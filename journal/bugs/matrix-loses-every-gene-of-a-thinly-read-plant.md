# A matrix lost every gene of a thinly read plant

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** A genome of which two thirds were young repeats was read at 3x. Its threshold was 11, so no k-mer of a gene was present, and there was no warning.

**Cause.** Up to about 5x a genome has no valley of its own. The peak was that of the repeats.

**Fix.** If over twice as many repeated k-mers lie below the threshold as above it, `count` looks at 1,000 reads. Errors lie in reads that also have solid k-mers, and thin sequence does not.
If the thin sequence alone has over twice the solid k-mers, the threshold is 2, with the warning `low-coverage`. The spectrum alone would not do, since the errors of reads at 600x outnumber their genome too.

**Test.** `the_repeats_of_a_thinly_read_genome_do_not_set_its_threshold`.

**Cost.** Such samples, and very deep ones, take one more pass over the reads and one over the k-mers.
A deep genome beside far more thin contaminant looks just like a plastid beside a thin plant, and gets the threshold 2 and the warning too.

**What is left.** An independent tester of the fixes, a model, showed that genes are still lost, with no warning, if they have under twice the solid k-mers: 2 Mb at 0.5x beside a plastid, or 86% repeats of 50 families at 3x.
The first is also what a small deep genome with a thin contaminant looks like. A lower line has not been tried. [A script](../../tests/known/panels/thin-nucleus-beside-a-deep-plastid-is-absent.sh) is expected to fail.
