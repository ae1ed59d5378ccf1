# Nodes failed a successful job for a file that had been deleted after it was read

**Found by.** A tester of [the fix for a paused host's copy](paused-host-succeeds-with-the-contigs-of-another-hosts-copy.md), which had caused it.

**How it showed.** A job had a file and a stream, and the file was deleted before the stream was closed. The contigs were right, but every node whose copy had not been the one that was read exited with 1.

**Cause.** Copies were compared, and that was noted, only once all sources were complete.

**Fix.** Both happen as soon as the file is.

**Test.** `a_file_that_has_been_compared_may_be_deleted_while_a_stream_is_open`.

**Cost.** A host's own copy must still stay until it has been compared, which takes one more reading after the first.

**Independent check.** The original case passes. Three hosts with their own copies of a file took a stream of 191 batches during the
comparison, and the contigs were the reference's in all seven runs, in which one or all nodes were killed and their copies touched, a host
was lost, or the copies were deleted. A copy that differed in one base was refused while the stream was open.
