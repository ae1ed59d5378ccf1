# Pairs wrote a tandem array as one copy

**Found by.** An independent tester of the contigs, a model.

**How it showed.** A fifth of the arrays of four units of 500 bases were closed with one.

**Cause.** The unit's own extensions stop where its mates disagree. So it had one neighbour at each end, and was joined to both, though four times as deep. I had expected that the paths stepped over it.

**Fix.** An anchor of over two copies is not joined to a neighbour of one. A short anchor between two units of over 2.5 copies is stepped over.

**Test.** `pairs_do_not_write_a_tandem_array_as_one_copy`, which fails with `4d8eec97`.

**Cost.** The exact auNG of `plant` falls by up to 3%, and by up to 7% with GC bias; see [the figures](../ending-in-doubt.md).

**Still open.** The first rule alone left 6 and 3 of 40 arrays of three short units with a wrong length. The second is meant for those, but was not measured on them, and has no test of its own.
