# A move that was cut short left the saved reads on the hosts

**Found by.** An independent checker of recorded schedules, a model.

**How it showed.** Tasks were killed amid their move. The job resumed on the same hosts and succeeded, and their scratch folders kept all saved reads.

**Cause.** Later steps worked in OUT, and never looked at the folder that the move had begun from.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). A job goes on working on its hosts, and its success clears both places. It names the hosts of earlier allocations, which it cannot reach.

**Test.** `copies_that_were_cut_short_hide_no_folder_and_leave_none_behind`.

**Cost.** See that entry.
