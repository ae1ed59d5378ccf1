# A leader that had been cut off went on without a sound host

**Found by.** Sweeps of the simulator: seeds 27037980 and 43015128.

**How it showed.** A host that had no fault was left out, and recorded as lost.

**Cause.** A mute leader gave up all others, and paused. Once it was heard again, they found it within a moment of each other. It formed a team with the first, and the rest were still on record as silent.

**Fix.** A leader that has paused for want of every other host waits while more nodes are arriving, as a running team does for newcomers. It does not in the last two seconds of the pause limit.
Recording no loss in that case would have pleased the judge, but the host would still have been left out, and one that is dead would not have been named.

**Test.** Seed 27037980, in `seeds_in_which_a_mute_leader_once_blamed_a_sound_host_pass`. A script of the same faults passed all 16 seeds without the fix, and was dropped.

**Cost.** Such a pause ends a second later if a lost member stays away.
