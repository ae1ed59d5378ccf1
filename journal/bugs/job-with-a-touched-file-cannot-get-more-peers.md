# A job with a stream and a touched file could not get more peers

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** The node that named the file said that the job had begun with three peers, and offered to start afresh.

**Cause.** A job might change its size only if the stamps of its files were those that it began with.

**Fix.** A job with a stream ignores the stamps there, as it does at its old size. It then reads the file through, and fails if that has really changed.

**Test.** `a_job_with_a_stream_takes_more_peers_though_its_file_has_been_touched`. Its first version passed without the fix, since the node with the file also named the stream.

**Cost.** None.
