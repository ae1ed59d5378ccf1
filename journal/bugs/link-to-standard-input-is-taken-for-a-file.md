# A link to standard input was taken for a file

**Found by.** A tester of the clients.

**How it showed.** If standard input came from a file, a job that named a link to `/dev/stdin` paused and exited with 75.

**Cause.** Only the path itself was looked at. The nodes then opened their own standard input.

**Fix.** Each link on the way is looked at. At first one into `/proc/self/cwd` was taken for a pipe too, which three tests in `same_files.rs` showed.

**Test.** `a_link_to_standard_input_is_a_pipe_even_if_that_is_a_file`.

**Independent check.** A chain of links to standard input gave the right contigs, as did a file under `/proc/self/cwd`, and a link beside
`-` was refused as given twice. But the link is opened anew: a file that was read in part is now assembled from its start, and a named pipe
that has ended is still awaited. A link to the folder `/dev/fd`, and `/proc/thread-self/fd/0`, still exit with 75.
