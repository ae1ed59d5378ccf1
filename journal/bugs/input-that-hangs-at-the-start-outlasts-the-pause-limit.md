# An input that hangs at the start outlasts the pause limit (open in part)

**Found by.** An independent tester of the clients and of read errors, a model.

**How it showed.** Reading a file hung as the job started, as on a hard mount whose server is away. The command was silent, and still ran at 15 times its `--pause-limit`. The same hang in mid-file gives 75.

**Cause.** The starts of the inputs were read before any deadline ran.

**Fix.** The watchdog of [the state folder](hung-state-folder-hangs-the-start.md) minds each first look at an input too. Each gets `--pause-limit`, and at least 10 s. The command then names the file, and exits with 75.
An independent tester, a model, found that the file of `--list` had been missed, since it is read before the command line is parsed to its end.

**Test.** `an_input_that_hangs_as_the_job_starts_is_given_up`, for a local job, `--peers` and `srun`.

**Cost.** A file that takes longer than the limit to give its first bytes, as from tape, needs a higher one, as it would in mid-file.

**What is left.** A named pipe is waited for without limit. One whose writer never comes looks the same, for any length of time, as one whose writer sorts for hours before it opens its output, and that one is promised to work.
[The script](../../tests/known/inputs/named-pipe-without-a-writer-outlasts-the-pause-limit.py) is expected to fail.
