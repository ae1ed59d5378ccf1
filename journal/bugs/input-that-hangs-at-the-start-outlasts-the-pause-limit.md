# An input that hangs at the start outlasts the pause limit (open)

**Found by.** An independent tester of the clients and of read errors, a model.

**How it showed.** Reading a file hung as the job started, as on a hard mount whose server is away. The command was silent, and still ran at 15 times its `--pause-limit`. The same hang in mid-file gives 75.

**Cause.** By reading, the starts of the inputs are read before any deadline runs.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/inputs/input-that-hangs-at-the-start-outlasts-the-pause-limit.py) is expected to fail.
