# Escapes in a file's name reached the terminal

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A name with an escape sequence was printed as it is in a command's last line, `error: ...`.

**Cause.** The log's lines are cleaned by its formatter, and that line does not go through it.

**Fix.** Its control characters are spelled out.

**Test.** `escapes_in_the_name_of_a_file_do_not_reach_the_terminal`, which found the sequence without the fix.

**Cost.** None.

**Independent check.** Seven commands were run on a terminal. The errors of the command line's parser and the last line
of `simulate` still passed escapes on. Both are mended, and the test has those cases. It failed before on the first of
them.
