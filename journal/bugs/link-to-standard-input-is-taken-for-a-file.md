# A link to standard input was taken for a file

**Found by.** A tester of the clients.

**How it showed.** If standard input came from a file, a job that named a link to `/dev/stdin` paused and exited with 75.

**Cause.** Only the path itself was looked at. The nodes then opened their own standard input.

**Fix.** Each link on the way is looked at. At first one into `/proc/self/cwd` was taken for a pipe too, which three tests in `same_files.rs` showed.

**Test.** `a_link_to_standard_input_is_a_pipe_even_if_that_is_a_file`.
