# A molecule in two variants was partly lost again beside a genome with repeats

**Found by.** A tester of [the fix](young-repeats-are-written-as-pieces-of-a-molecule.md) for the pieces of young repeats.

**How it showed.** A molecule of 8 kb is read in two variants, 1% apart and at 700x each, beside a genome at 15x with 200 copies of a repeat. In four samples, 6% to 26% of its 31-mers were in no file. Before b3e324bf, none were lost.

**Cause.** That commit held the outflow of all deep sequence against the depth of the one molecule. So the flanks of an unrelated repeat kept [the molecule's pieces](deep-molecule-in-two-variants-is-lost.md) from being written.

**Fix.** That commit is undone, since lost sequence is worse than redundant alternates. No sum over the whole graph can tell the two apart, as a sample may have both. The four samples now lose nothing.

**Test.** `a_deep_molecule_in_two_variants_is_written_beside_a_genome_with_repeats` fails without the fix.

**Changed tests.** The test of the undone commit is now an expected failure.

**Cost.** Young repeats [get redundant alternates again](young-repeats-are-written-as-pieces-of-a-molecule.md).

**Independent check.** The original case now loses none of the molecule. Only that was run.
