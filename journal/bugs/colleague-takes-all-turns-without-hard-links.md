# A colleague could keep a job waiting where there are no hard links

**Found by.** An independent tester of secrets, permissions and shared folders, a model, by reading.

**How it showed.** Each file that another user had made under the name of a turn held the start up for 20 s.

**Cause.** The names of the turns can be foreseen, and any file counted as a turn.

**Fix.** Another user's file under such a name is refused.

**Test.** `a_neighbour_cannot_keep_a_job_waiting_where_there_are_no_hard_links`.

**Cost.** None.
