# Other spellings of standard input were still opened anew

**Found by.** A tester of [the fix for links](link-to-standard-input-is-opened-anew.md).

**How it showed.** Through `/dev/fd/0`, or a relative link to `/dev/stdin`, a file that had been read in part was assembled from its start.

**Cause.** Standard input was known by the text of its path.

**Fix.** A descriptor is standard input if it leads to the same file.

**Test.** `a_link_to_standard_input_is_a_pipe_even_if_that_is_a_file` now links to `/dev/fd/0`.

**Independent check.** The original cases pass: `/dev/fd/0`, `/proc/self/fd/0`, a relative link to `/dev/stdin` and a socket are read from
where they stand, and a relative link to `/dev/fd/0` fails loudly. But another descriptor of the same file is now read from the offset of
standard input, which lost 1,000 of 4,000 reads with exit 0. A link to `/dev/fd/0` that is named like a mate now loses the start of its file
to the look at its read names.
