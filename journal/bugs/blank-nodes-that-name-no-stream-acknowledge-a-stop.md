# Blank nodes that name no stream acknowledged `stop`, while the job took reads elsewhere

**Found by.** A tester of [the fix](blank-nodes-acknowledge-a-stop-while-the-job-serves-on.md), which had left this case out.

**How it showed.** Only node 0 of a job of `--peers` named the stream. Most other nodes were lost one after another, and came back with empty disks while the rest were out of reach. `stop` on those exited with 0. The rest then took reads, and published the right contigs.

**Cause.** Nodes that know of no job looked only at the commands of those that they heard, and none of those named a stream.

**Fix.** They demand witnesses in any job of `--peers`.

**Test.** `stop_fails_on_peers_that_know_of_no_job_while_one_is_absent`, in which `stop` succeeds without the fix.

**Cost.** `stop` exits with 1 for any job of `--peers` that still waits for a node in order to begin. It still ends the nodes that it reaches.

**Independent check.** The fix holds: in the case that showed the bug, stop now exits with 1 and names the nodes that may be going on. It
exits with 0 on a whole serving job. With one of three peers yet to start it exits with 1 and still ends the other two, as the entry says.
