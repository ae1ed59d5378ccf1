# A serving job fails if its first host's only member loses its links to the second host (open)

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 8204383, a job with `--serve` had nodes 0 and 1 on one host, and 2 and 3 on another. Node 0 was restarted, and waited on standby. Node 1 then lost
its links to nodes 2 and 3 for good. Nodes 0, 2 and 3 could reach each other, but the job paused, and failed at the pause limit.

**Cause.** This is from the log and by reading. The last team was of nodes 1, 2 and 3, and every host weighs the same. A serving team's tie goes to the first host, so the next team needs node 1.
But the leader leaves out the node that has the most broken links, which is node 1, and does not ask whether the rest may go on. The seed passed before the first host won such ties.

**What is left to try.** A node that is heard, and has left its team, could count for the next one though it is not in it. Or the leader could keep the end of a broken link that it cannot do without.

**Test.** `a_serving_job_whose_first_member_is_half_cut_off_is_expected_to_fail` runs the seed, and expects this failure.
