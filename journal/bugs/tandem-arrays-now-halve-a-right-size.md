# Tandem arrays were left out of a size that had been right

**Found by.** A tester of [the fix for a molecule in pieces](molecule-in-pieces-counts-towards-the-size.md), which caused it.

**How it showed.** A genome of 248 kb with four tandem arrays was estimated at 128 kb instead of 245 kb, with a warning that gave both sizes. Six of ten small genomes with several arrays fell to between 28% and 55% of their size, and four of those had been right.

**Cause.** Short sequences with far more copies than there are contigs were taken for the pieces of a molecule, without asking whether they are linked to the genome.

**Fix.** That rule no longer changes the size, and its exception has left the guide. It only draws a warning of doubt, which gives the smaller size.

**Test.** `tandem_arrays_count_towards_the_size` fails without the fix.

**Changed tests.** The test of the rule that is undone now demands the right size of the warning, instead of the estimate. It is `a_deep_molecule_in_pieces_draws_a_doubt_with_the_size_without_it`.

**Cost.** Each copy of a molecule in pieces counts towards the size again. That bug had stayed open.

**Independent check.** The original genome of 248 kb is estimated at 245 kb again, and six fresh samples with arrays or a molecule in pieces
have the sizes that they had before the rule. The old test was not wrong about its sample, but demanded the rule that is undone. The new one
holds the warning's size to the same tenth, and the script that is expected to fail still demands the estimate.
