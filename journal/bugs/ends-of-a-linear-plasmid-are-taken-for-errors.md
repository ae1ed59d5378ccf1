# The true ends of a linear plasmid were taken for errors, and left the contigs

**Found by.** A tester of [the fix that knows errors by their strand](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md), which caused it.

**How it showed.** In 7 of 12 samples with a linear molecule of three copies or more and a repeat near its end, 250 to 450 bases of such ends were only in the alternates, without a warning.

**Cause.** The reads at the end of a molecule are truly on one strand. Such an anchor was spared if hardly any reads hang over its outer end, but that was not asked of a deep one.

**Fix.** It is asked of every anchor. Eight fresh circles at 1,400x with chains of errors on one strand, and eight genomes of two haplotypes or subgenomes with repeats, have as many contigs, bases and inexact contigs as before.

**Test.** `the_ends_of_a_linear_plasmid_are_not_taken_for_errors` fails without the fix. `a_chain_of_frequent_errors_is_known_by_its_strand` guards the other side.

**Independent check.** The original case and eight fresh ones, with ends of 260 to 700 bases at depths drawn from 150x to 1,000x, have both
ends in the contigs. Six noisy circles from earlier finds are still whole, with no false 31-mer.
