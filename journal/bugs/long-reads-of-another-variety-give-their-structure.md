# Long reads of another variety give the contigs their structure (open in part)

**Found by.** The developer of the long reads, a model.

**How it showed.** A variety differed in 0.5% of its bases, and had two stretches between repeats in the other order. With its long reads, the sample's contigs had that order, and no warning.

**Cause.** So few differences pass for errors of the long reads, and no pair spans the repeats.

**Fix.** The survey already measured the share of the anchors that the reads' genome has, but allowed 67%, for the sake of alleles. Ten inbred samples have 99.8% or more with their own HiFi reads, and 97% with Nanopore reads. So a sample without alleles must have 95%, less half of what errors take, since real errors recur more than simulated ones.

**Test.** `long_reads_that_differ_as_alleles_do_are_used_only_if_the_sample_has_alleles`, which fails without the fix.

**Cost.** Real long reads whose errors recur more than that allows would not be used. None were at hand.

**Still open.** A variety under 0.25% apart passes, and so does one under 1.3% with noisy reads or a heterozygous sample. For one that differs only in its order there is no fix: both kinds of reads are then those of a sample with that order.
[The script](../../tests/known/genomes/long-reads-of-another-variety-give-their-structure.py), at 0.1%, is expected to fail.
