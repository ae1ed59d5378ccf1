# `dump --seqs` printed no name after a space

**Found by.** An independent tester of public reports, a model.

**How it showed.** Headers typed as `> gene1` gave an empty first column.

**Cause.** A name ends at the first space, and `dump` did not look at it.

**Fix.** A sequence without a name is refused, as by `evaluate`.

**Test.** `a_dump_refuses_a_sequence_without_a_name`. It fails without the fix.

**Cost.** None.
