# A link to standard input was opened anew

**Found by.** A tester of [the fix for such links](link-to-standard-input-is-taken-for-a-file.md), which had caused it.

**How it showed.** If standard input was a file that had been read in part, the job exited with 0 and the contigs of the whole file. A named pipe whose writer had finished made it hang.

**Cause.** Links were followed to tell a pipe, but not to open it.

**Fix.** One function follows them for both. Other spellings, such as `/proc/thread-self/fd/0`, are still taken for files, and fail loudly.

**Test.** `a_link_to_standard_input_is_a_pipe_even_if_that_is_a_file` now gives a file that has been read in part.

**Independent check.** The original case passes, as does a chain of two links. But a relative link to `/dev/stdin`, and `/dev/fd/0`, are
still opened anew: a file that was read in part is assembled from its start, with exit 0.
