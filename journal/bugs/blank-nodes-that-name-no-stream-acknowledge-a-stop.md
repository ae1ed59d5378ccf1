# Blank nodes that name no stream acknowledge `stop`, while the job takes reads elsewhere (open)

**Found by.** A tester of [the fix](blank-nodes-acknowledge-a-stop-while-the-job-serves-on.md), which has left this case out.

**How it showed.** Only node 0 of a job of `--peers` named the stream. Most other nodes were lost one after another, and came back with empty disks while the rest were out of reach. `stop` on those exited with 0. The rest then took reads, and published the right contigs.

**Cause.** Nodes that know of no job look only at the commands of those that they hear, and none of those names a stream.

**What is left to try.** They could demand witnesses in any job of `--peers`. `stop` would then exit with 1 whenever such a job still waits for a node to start, even if it has only files. That was not tried.

**Test.** [The script](../../tests/known/histories/blank-nodes-that-name-no-stream-acknowledge-a-stop.sh) is expected to fail.
