# A deep tandem array makes good pairs unusable in a small genome (open)

**Found by.** A tester of [the fix](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md) for frequent errors.

**How it showed.** A genome of 120 kb also has an array of 400 units of 500 bases, with one difference in each. In three of four samples its pairs were assembled as single reads, and in all four a warning blamed the library.

**Cause.** Since db68c71c the array's variants are echoes, so its unit becomes one short and deep anchor. An array of identical units always did. The mates of a pair that spans two units seem to face away from each other there.
Where long anchors have too few ends, the library is measured in all anchors, and the array's reads then outvote the genome's.

**Test.** [Its script](../../tests/known/figures/tandem-array-makes-good-pairs-unusable.py) is expected to fail.
