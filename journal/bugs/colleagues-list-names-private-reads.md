# A colleague's list named the user's private reads

**Found by.** The author of the guard for paths, a model.

**How it showed.** A colleague's `--list` named reads in the user's closed folder, and their table was published. The sheets of `matrix` and of the workflow did the same.

**Cause.** A list was taken at its word, though it chooses files just as a link does.

**Fix.** Another user's list or sheet names only what they own or could read. The workflow reads its sheet before thresh runs, and so has a coarser form of the rule, by modes and groups.

**Test.** `a_neighbours_list_or_sheet_names_only_what_they_could_read`, and its like in `test_runs.py`.

**Cost.** A colleague's list of your private files must be copied first. Your own list is trusted even if you let others edit it, as your batch script would be.

**Mended again.** An independent tester of the fixes, a model, showed that a named pipe got past this. It counts as its owner's now. The test is `a_neighbours_named_pipe_is_their_list`.
