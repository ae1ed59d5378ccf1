# The files of a `--list` that came from a pipe were left out

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `--list <(find ...)` beside other reads gave exit 0 without the listed files, and a named pipe hung
(`inputs/list-from-a-pipe-is-dropped`).

**Cause.** The list was read anew whenever the paths were wanted, and the first time used the pipe up.

**Fix.** The parser of the command line reads the list, so no later code has its path. A pipe that brings no byte is
refused as a list.

**Test.** `a_list_may_come_from_a_pipe_unless_that_brings_nothing`. Without the fix its contigs differed from the
reference's.

**Cost.** A list that cannot be read gives exit code 2, where it gave 1.

**Independent check.** Lists with CR LF work, and two lists and a list of `find -print0` are refused. A pipe with only a
line end, as `<(echo $unset)` gives, was still dropped in silence. It is now refused, and the test has that case, which
failed before.
