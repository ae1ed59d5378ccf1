# A job of `--peers` with `--force` and a stream waited for a new client if it was killed just after its success

**Found by.** The independent check of [an earlier fix](peers-killed-after-publishing-do-not-resume.md).

**How it showed.** In 8 of 97 jobs that were killed after publishing, the same commands waited for a client and exited with 75. It took a kill after the nodes had recorded the success, and before they had cleared their state away.

**Cause.** A job whose success was recorded was taken up again only without `--force`.

**Fix.** The very command that was clearing a stream job away takes it up under `--force` too. As without that, every node must still have its manifest, so no command has seen the job through.
The fear had been that this is also how [the next sample](next-sample-exits-0-with-the-last-samples-contigs.md) is streamed into that OUT. But the name vouches in the same way after a kill at any earlier time since the closing.

**Test.** `so_do_forced_commands_whose_stream_no_client_submits_again`, and two rows in `record/decide/tests.rs`.
The script in `tests/known` was deleted while it still exited with 1: its run with `--gone` marks the folder of node 2, which no kill does. With `--state-dir state/RANK` it passes, and so changed it fails on e84266a0. The new test is as strict.

**Cost.** None.
