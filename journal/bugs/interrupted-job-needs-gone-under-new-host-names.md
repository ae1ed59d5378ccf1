# After Ctrl-C, a job with a stream needed `--gone` under new host names

**Found by.** An independent tester of the store, a model. [An earlier fix](spares-with-names-or-disks-split-a-stream-job.md) had caused it.

**How it showed.** Three peers with an open stream were interrupted, and started again with their folders in new containers. They waited for `--gone 0-2`, and exited with 75.

**Cause.** A process noted its end only at SIGTERM, and for a list of outcomes. Ctrl-C, a closed terminal, bad input and a failed pipe were not on it.

**Fix.** A peer notes its end however its node ends. It postpones SIGINT and SIGHUP for that, unless it was started with them ignored. It hands nothing over at those.

**Test.** `peers_that_were_interrupted_resume_an_open_stream_on_other_hosts`.

**Cost.** A peer takes up to 0.1 s longer to end at Ctrl-C, or 1 s if its disk hangs. A second Ctrl-C ends it at once.
