# An empty environment variable made every command fail

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** With `THRESH_LOG=` or `THRESH_JOB_NAME=`, `assemble` exited with 2.

**Cause.** The parser took the empty value for one that was given.

**Fix.** An empty variable counts as unset. An empty value on the command line is still refused, and so is `--peers`
without a name.

**Test.** `empty_variables_count_as_unset`. Without the fix the code is 2.

**Cost.** None.

**Independent check.** It held. With all four `THRESH_` variables of the help empty, `assemble` and `check` succeeded, and `status` got as far as looking for its job.
