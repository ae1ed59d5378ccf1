# An interrupted evaluation of paired files was not resumed once they were gone

**Found by.** A tester of [the fix](interrupted-evaluation-lends-its-reads-to-the-next-sample.md), which had caused it.

**How it showed.** The same command exited with 1, and said that the reads might be another sample's. So it did for reads that an evaluation had kept, and for an interrupted evaluation of a file and a stream.

**Cause.** An assembly records two files of mates under one stamp, and an evaluation saves them under two. A stream has no stamp.

**Fix.** The two stamps are combined before they are compared. Of an interrupted evaluation with a stream, only the files are compared.
At first it was not asked at all, and a tester showed that it then judged the next sample by its saved file.

**Test.** `mates_that_an_evaluation_has_saved_apart_are_known_for_those_of_the_assembly`, whose second evaluation is refused without the fix.
`an_interrupted_evaluation_with_a_stream_starts_without_its_file_only_for_its_own_assembly` has the case of a stream.

**Independent check.** In nine layouts of single, interleaved and paired files, another sample's kept reads were always refused, and a sample's own always served. The last change, for streams, has had no such check.
