# The first reads of a file were refused as cut under `pipefail`

**Found by.** An independent tester of the formats, a model.

**How it showed.** In a script with `set -o pipefail`, such as any rule of Snakemake, `<(zcat reads.gz | head -n 20000)` was refused. So it was with the `| cat` that the message advised. `4d8eec97` had read it.

**Cause.** [The topmost writer](../writers-of-pipes.md) is the shell there, and it passes on the SIGPIPE of `zcat` as the code 141.

**Fix.** That code is no failure. A writer that is itself killed by SIGPIPE, as `tee` may be, has still failed. The message advises `|| true`, which works under any option of the shell.

**Test.** `the_first_reads_of_a_file_are_taken_from_head_under_pipefail`.

**Cost.** [A script that `set -e` ends early](loop-that-set-e-ends-at-head-passes-as-whole.md) at such a pipeline passed for whole.

## A command that is itself killed

**Found by.** An independent tester of that fix, a model.

**How it showed.** `<(cat reads | tee >(cat > copy))` gave half of the reads with exit 0 when the copy hit a quota.

**Cause.** The shell passes on the SIGPIPE of `tee` as 141 too.

**Fix.** That code is excused only if no command that was seen to write the pipe has failed.

**Test.** `a_command_that_is_killed_by_sigpipe_while_it_writes_the_pipe_has_failed`.

**Cost.** None. A command that starts after the pipe's first bytes is not seen, and its failure then passes for whole.
