# A node waited up to 38 s for silent hosts, and not 30

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 9010678, a deaf node went on alone, and paused for batches that only the others had. It had not exited 40 s past its pause limit after their success. It cost only time.

**Cause.** The limit of a poll grows to 8 s. A poll that began just before the end of the wait still ran for all of that.

**Fix.** The limit is up to halved, so that a poll ends when the wait does.

**Test.** `a_team_of_two_outlives_either_though_all_other_hosts_are_silent` now demands a leader within 35 s. All of its seeds fail without the fix.

**Cost.** The last polls before that time may give a slow node 4 s to answer, and not 8.

**Independent check.** In one run, the last node of four hosts that fell silent one by one finished alone after 26 s with the right contigs.
Slow nodes under the shorter polls were not tried. The changed test only gained a time limit.
