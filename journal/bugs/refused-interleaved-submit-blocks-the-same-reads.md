# A refused `submit --interleaved` blocks its stream

**Found by.** An independent tester of the clients, a model.

**How it showed.** Single reads were acknowledged and then refused. Without the option they were other reads, so nothing could close the stream.

**Cause.** Batches were bound before the text had shown a pair.

**Fix.** None is acknowledged before the third pair, or the end of a sound text.

**Test.** `single_reads_that_were_submitted_as_interleaved_can_be_submitted_again`.

**Cost.** A stream whose first gigabyte has no pairs is refused, since a client keeps no more.
