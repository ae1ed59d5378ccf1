# Other reads block the restoring of a closed stream that has lost every batch (open)

**How it showed.** In the independent check of [restoring from a
pipe](pipe-cannot-restore-once-its-own-node-has-lost-its-disk.md). Every node lost its batches and its note of the pipe,
and kept its manifest. A command with `--use-saved-pipes` and other reads failed, as it should. Then so did the one with
the right reads, with 75. No contigs were written, and the job has to be started afresh.

**Cause.** By reading: only the checksum of the whole stream is left, so single batches cannot be refused. The wrong
ones are saved and bound, and rule out the right ones.

**What was tried.** Nothing yet. The pipe could be spooled, and compared with that checksum, before any of it is sent.

**Test.** [Its script](../../tests/known/histories/wrong-pipe-blocks-the-restoring-of-a-closed-stream.sh) is expected to
fail.
