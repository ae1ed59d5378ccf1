# Escapes in a file's name reached the terminal

**How it showed.** A name with an escape sequence was printed as it is in a command's last line, `error: ...`.

**Cause.** The log's lines are cleaned by its formatter, and that line does not go through it.

**Fix.** Its control characters are spelled out.

**Test.** `escapes_in_the_name_of_a_file_do_not_reach_the_terminal`, which found the sequence without the fix.

**Cost.** None.
