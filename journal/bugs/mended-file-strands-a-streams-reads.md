# A job with a stream cannot go on once a file that was cut short has been mended (open)

**How it showed.** A job had a gzip file that was cut short, and a stream that was closed and acknowledged. It failed,
and advised copying the file again. With the whole file it is refused, since that "has changed"
(`inputs/mended-file-strands-a-streams-reads`). `--force` sets the stream's reads aside, and they must be submitted
again. Nothing is deleted, and no wrong result appears.

**Cause.** A file's size and ends are part of its source's id, and the sources in a job's manifest never change. Only a
mending that keeps both [is taken up](reads-of-a-corrupt-gzip-are-kept.md).

**What was tried.** Three designs were weighed against the code, and none was built. Letting a changed file stand in for
an unfinished source would let the next sample's file, or the next job's node, join this job's stream. Acknowledging
nothing until all files are read would stall clients for as long. The sound way is to record in the manifest which file
was bad, and to let a resumption replace that source alone. The merging of manifests then has to order two lists of
sources.

**Test.** [Its script](../../tests/known/inputs/mended-file-strands-a-streams-reads.sh) is expected to fail.
