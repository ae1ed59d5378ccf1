# A new leader gave way to its own group

**Found by.** Seed 61034611 of the simulator.

**How it showed.** All disks were full for 14 s. Afterwards the job stayed paused, and elected a leader every 0.8 s.

**Cause.** A leader that was left out handed the lead to the only member. [A paused leader leaves its group if its node follows another](leader-without-followers-never-gives-way.md), and that node still had a fresh answer from the former leader. So it left the only group, for good.
Each later leader tried to hand the lead to it, and lost its office before the others' quarantine of 1 s was over.

**Fix.** A leader counts only answers to heartbeats that it has sent in its own term. And the lead is handed only to a voter that has taken an entry from the present leader.

**Test.** `a_seed_in_which_a_leader_once_gave_way_to_its_own_group_passes`, which fails without the fix. Neither half of the fix has a test of its own.
Two scripts of the cause were tried, with full disks on all nodes but one. Each passed 400 seeds without the fix, so neither was kept.

**Cost.** None was seen.
