# A tetraploid of the right size is merged beside a contaminant

**Found by.** An independent tester of the fixes, a model.

**How it showed.** Two subgenomes, 2% apart and read at 30x, were written 0.6 times with their true `--genome-size`, and without a warning. A contaminant at 60x had 38% of the reads or more. `4d8eec97` does the same.

**Cause.** This is by reading. The contaminant has the depth of what the subgenomes share, and counts towards the size. One subgenome and the contaminant then fit the given size better than all three.

**Why it stayed.** A diploid of 2% with a homozygous stretch as long as the contaminant has nearly the same reads and size, and must be merged. Only a link between that stretch and the rest tells them apart, and the check of the depth saw no links.
No fix was tried on this sample. [A stronger preference for the graph's own depth](size-that-is-too-small-gives-a-wrong-depth.md) writes such diploids twice.

**Fix.** [The check now follows the links](../two-genomes.md). A reading that needs unconnected sequence to reach the size costs more than one that does not.

**Test.** `a_tetraploid_of_the_right_size_stays_apart_beside_a_contaminant_at_twice_its_depth`.
