# A molecule in two variants is partly lost again beside a genome with repeats (open)

**Found by.** A tester of [the fix](young-repeats-are-written-as-pieces-of-a-molecule.md) for the pieces of young repeats.

**How it showed.** A molecule of 8 kb is read in two variants, 1% apart and at 700x each, beside a genome at 15x with 200 copies of a repeat. In four samples, 6% to 26% of its 31-mers were in no file. Before b3e324bf, none were lost.

**Cause.** That commit held the outflow of all deep sequence against the depth of the one molecule. So the flanks of an unrelated repeat kept [the molecule's pieces](deep-molecule-in-two-variants-is-lost.md) from being written.

**Test.** [Its script](../../tests/known/figures/molecule-in-two-variants-is-lost-beside-repeats.py) is expected to fail.
