# A resume waits for ever if reading the saved batches hangs on all nodes (open)

**How it showed.** A local job with `--pause-limit 10` was still waiting after 90 s, without a warning.

**Cause.** `Node::start` reads every saved batch with no time limit, and the launcher has none of its own.

**What was tried.** Nothing yet. That reading should count its progress, and fail once it has made none for the pause
limit.

**Test.** [Its script](../../tests/known/disks/resume-waits-for-ever-on-a-hung-disk.py) is expected to fail.
