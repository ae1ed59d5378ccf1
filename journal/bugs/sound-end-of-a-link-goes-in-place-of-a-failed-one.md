# The sound end of a link was left out in place of one that had failed

**Found by.** A sweep of the simulator: seed 43001059.

**How it showed.** The leader had a failing disk and a lossy network. One of its links failed its check, and the sound node at the other end was left out.

**Cause.** Of two ends with as many broken links, the choice went by complaints of other links, and then spared the leader. That one end had failed by itself counted for nothing.

**Fix.** That end goes first.

**Test.** `the_end_of_a_broken_link_that_has_also_failed_by_itself_is_left_out`.

**Cost.** None. One failed check between two nodes with no other trouble still cannot show which is at fault.
