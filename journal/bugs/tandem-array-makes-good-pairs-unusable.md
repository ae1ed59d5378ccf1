# A deep tandem array made good pairs unusable in a small genome

**Found by.** A tester of [the fix](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md) for frequent errors.

**How it showed.** A genome of 120 kb also has an array of 400 units of 500 bases, with one difference in each. In three of four samples its pairs were assembled as single reads, and in all four a warning blamed the library.

**Cause.** Since db68c71c the array's variants are echoes, so its unit becomes one short and deep anchor. An array of identical units always did. The mates of a pair that spans two units seem to face away from each other there.
Where long anchors have too few ends, the library is measured in all anchors, and the array's reads then outvote the genome's.

**Fix.** If the pairs within all anchors often fail to face each other, but at least 200 reads in anchors longer than any insert nearly all do, those describe the library. The four samples now use their pairs, without that warning.
Any other library is measured as before.

**Test.** `the_pairs_of_a_tandem_array_do_not_put_the_library_in_doubt` fails without the fix.

**Cost.** Each sample of inserts has a third table of sizes. The fix cannot help a genome whose long anchors have fewer such reads than that.

**Independent check.** The original case passes. Fresh arrays with units of 170, 350 and 900 bases in a genome of 80 kb drew no warning
about the library, and both flanks were whole.

**On the present rules** it could not be reproduced. Twelve samples had 300 to 1,500 units of 170 to 900 bases, beside only 5 to 120 kb of other sequence. None drew a warning about its pairs.
