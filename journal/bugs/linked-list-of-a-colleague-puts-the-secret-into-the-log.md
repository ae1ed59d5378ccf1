# A colleague's linked list put the secret into the log

**Found by.** An independent tester of secrets, permissions and shared folders, a model.

**How it showed.** `--list` named a colleague's link to the user's secret. The error repeated its line as the name of a missing file, in a log that the group could read.
`--peers @FILE` did the same. Reads, assemblies and sequences to look up were read through such links too, and went into readable results.

**Cause.** Only OUT and the state were opened through the guard. Some twenty other places called `File::open`. The folders above `--secret-file` were not checked
either, and a manifest could give a part any path.

**Fix.** Every path is [opened through one guard](../one-guard-for-paths.md), and the lint refuses `File::open` and its kin elsewhere. A part is a name in its manifest's folder.

**Test.** `no_command_reads_a_private_file_through_a_neighbours_link`, `a_neighbours_link_is_followed_as_far_as_modes_groups_and_access_lists_let_them_read`,
`no_secret_is_made_or_read_through_a_neighbours_link_above_it` and `a_neighbours_manifest_cannot_name_a_private_file_as_a_part`.

**Cost.** Opening a file takes about three more system calls for each name in its path. A user's private reads below a colleague's link must be named by their real path.
