# A job of `--peers` with `--force` and a stream waits for a new client if it was killed just after its success (open)

**Found by.** The independent check of [an earlier fix](peers-killed-after-publishing-do-not-resume.md).

**How it showed.** In 8 of 97 jobs that were killed after publishing, the same commands waited for a client and exited with 75. The result stayed in OUT, whole.
It takes a kill after the nodes have recorded the success and before they have cleared their state away. After an earlier kill, or without `--force`, the commands succeed.

**Cause.** A job whose success is recorded is taken up again only for the sake of its result in OUT, and a command with `--force` does not look for that. So it begins a new job.

**Why it is open.** The same command is also how the next sample is streamed into that OUT. To take it for a retry might [give that sample the last one's contigs](next-sample-exits-0-with-the-last-samples-contigs.md), which is worse. No fix was tried.

**Test.** [The script](../../tests/known/histories/forced-stream-job-that-was-killed-after-publishing-waits.sh) is expected to fail.
