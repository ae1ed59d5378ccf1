# A matrix lost every gene of a thinly read plant

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** A genome of which two thirds were young repeats was read at 3x. Its threshold was 11, so no k-mer of a gene was present, and there was no warning.

**Cause.** Up to about 5x a genome has no valley of its own. The peak was that of the repeats.

**Fix.** `count` looks at 1,000 reads. Errors lie in reads that also have a solid k-mer, or a variant of one, and thin sequence does not.
If the thin sequence has over a sixth as many repeated k-mers as are solid, the threshold is 2, with the warning `low-coverage`. The spectrum alone would not do, since the errors of reads at 600x outnumber their genome too.

The line was first at twice the solid k-mers, and a tester, a model, showed that 2 Mb at 0.5x beside a plastid still lost its genes. These are the ratios in simulated samples:

| Samples whose peak gave a threshold over 2 | Thin k-mers for each solid one |
|---|---|
| 39 genomes of 2 Mb at 0.2 to 5x, with up to 90% repeats, most beside a plastid | Over a sixth in 33, and over 2 in 17. The other six have next to no gene twice, or lie just under the line |
| Genomes at 20 to 100x with 1 or 3% contaminants | Up to 0.12 |

**Test.** `the_repeats_of_a_thinly_read_genome_do_not_set_its_threshold`, `a_deep_plastid_does_not_set_the_threshold_of_a_thin_nucleus` and `an_error_that_spoils_a_whole_read_is_no_thin_sequence`.

**Cost.** Samples with that many k-mers below the threshold take one more pass over the reads and one over the k-mers.
A deep genome beside a large thin contaminant looks just like a plastid beside a thin plant. It gets the threshold 2 and the warning too, so its column has the contaminant and the errors that recur.
