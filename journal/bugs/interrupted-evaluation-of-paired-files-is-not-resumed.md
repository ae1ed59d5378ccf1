# An interrupted evaluation of paired files was not resumed once they were gone

**Found by.** A tester of [the fix](interrupted-evaluation-lends-its-reads-to-the-next-sample.md), which had caused it.

**How it showed.** The same command exited with 1, and said that the reads might be another sample's. So it did for reads that an evaluation had kept, and for an interrupted evaluation of a file and a stream.

**Cause.** An assembly records two files of mates under one stamp, and an evaluation saves them under two. A stream has no stamp.

**Fix.** The two stamps are combined before they are compared. An interrupted evaluation with a stream is resumed without the question, as before.

**Test.** `mates_that_an_evaluation_has_saved_apart_are_known_for_those_of_the_assembly`, whose second evaluation is refused without the fix.
