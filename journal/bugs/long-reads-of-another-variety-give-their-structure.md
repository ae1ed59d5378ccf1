# Long reads of another variety give the contigs their structure (open)

**Found by.** The developer of the long reads, a model.

**How it showed.** A variety differed in 0.5% of its bases, and had two stretches between repeats in the other order. With its long reads, the sample's contigs had that order, and no warning.

**Cause.** So few differences pass for errors of the long reads, and no pair spans the repeats.

**What was tried.** Nothing. The job could compare `difference_rate` with `error_rate` and the heterozygosity.

**Test.** [The script](../../tests/known/genomes/long-reads-of-another-variety-give-their-structure.py) is expected to fail.
