# A copy that was cut short hid two whole folders

**Found by.** An independent tester of the time limit, a model.

**How it showed.** One task of three was killed amid its move, and the files were archived. The next allocation had that host at another place, and failed with 75, though no disk was lost. So did 5 of 70 random series.

**Cause.** A task read one folder, its host's or one in OUT. The cut copy had the number of the whole original, so the list of peers took both for one, and gave it to the task that had the cut one.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). A node has both its host's folder and the copy of its number.

**Test.** `copies_that_were_cut_short_hide_no_folder_and_leave_none_behind`.

**Cost.** See that entry.
