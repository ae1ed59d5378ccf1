# `submit` took one file as both mates, and every read counted twice

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `submit -1 R1 -2 R1` closed the stream with exit 0 (`inputs/submit-takes-one-file-as-both-mates`).

**Cause.** Only `assemble` looked for a file that is named twice.

**Fix.** Both get their paths from one function, `distinct_paths`.

**Test.** `submit_refuses_one_file_as_both_mates_and_an_empty_pipe_and_leaves_the_stream_open`. Without the fix `submit`
exited with 0.

**Cost.** None.

**Independent check.** The reviewers' case holds. The fix was read, and nothing was found.
