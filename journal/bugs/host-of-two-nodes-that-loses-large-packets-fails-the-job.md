# A host with several nodes that loses large packets can still fail the job (open)

**Found by.** [The audit](../audit-after-the-last-fixes.md). It is what is left of [an earlier bug](host-that-loses-large-packets-is-not-got-past.md), and no regression of its later fixes.

**How it showed.** A host with two of five nodes got a wrong MTU just after a stream was closed. With `--pause-limit 20`, all nodes exited with 75 in about one run of four. Nothing was lost, and the same commands resumed once the link was mended.
At the default limit all seven runs finished, but after up to 214 s instead of 8.

**Cause.** By the logs and by reading, only the links that were complained of are checked. So one node of that host and one sound node are left out, and the other node of that host stays. Copies to it then stall for 24 s each.
If the job pauses, it takes back the unfit nodes along with the sound one, and stalls again.

**What is left to try.** All links between two hosts could be checked once one is broken, and a paused job could first take back only the nodes that are fit. Neither was tried.

**Test.** [The script](../../tests/known/histories/host-of-two-nodes-that-loses-large-packets-fails-the-job.sh) is expected to fail, though not in every run.
