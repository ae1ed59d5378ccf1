# A lossy host's connection was renewed in vain

**Found by.** Seed 3 of `a_sick_host_costs_at_most_twice_the_time_and_ten_seconds`, and seed 6085 of `a_host_that_falls_sick_during_the_assembly_is_left_out_once`. Both scenarios were at first eased to allow it.

**How it showed.** The job spent an epoch on a new connection, and left the lossy host out 2 to 3 s later.

**Cause.** If nearly all waiting is on one link, the links cannot show whether the connection or a host is at fault.

**Fix.** Heartbeats have connections of their own, and a lost one comes at least 200 ms late. If the late ones point to the debtor's host too, it is left out without a renewal. Its debt must be as high as before.

**Test.** Both scenarios have their strict form back. Those two seeds fail it without the fix.

**Cost.** If one connection is slow, and the heartbeats of its blamed end are late for another reason, that host is left out where a renewal would have done.
A lossy host whose heartbeats happen to be on time still gets the renewal, and [the other cause of delay](lossy-host-that-moves-most-data-stays-long.md) is open.
