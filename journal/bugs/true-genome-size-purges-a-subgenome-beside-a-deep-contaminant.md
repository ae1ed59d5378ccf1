# The true genome size purges a subgenome beside a deep contaminant (open)

**Found by.** An independent tester of the fixes to HiFi, a model.

**How it showed.** Two inbred subgenomes 0.8% apart had 20x of HiFi each, and a contaminant had 40x. With the true `--genome-size`, one subgenome left the contigs, with no warning. `714e4fe5` does the same.

**Cause.** It was read from the code. In `purge/depth.rs`, the contaminant passes for the homozygous part of a diploid, and counts towards the size.

**Fix.** None has been tried.

**Test.** [The script](../../tests/known/genomes/true-genome-size-purges-a-subgenome-beside-a-deep-contaminant.py) is expected to fail.
