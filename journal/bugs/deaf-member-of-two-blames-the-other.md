# A deaf member of a team of two goes on alone, and reports the sound one as lost (open)

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 8103981 of the series, a job of four nodes began with nodes 0 and 2 only, and had all of its reads. Node 0 went deaf just as the other two started.
The three sound nodes went on without it. Node 0 went on too, alone, and recorded that it had lost node 2. The judge stops the run there, since a host without a fault was left out.

**Cause.** A job that has had all of its reads goes on without any one host of its team, since both sides give the same bytes. Node 0 cannot tell its own deafness from the loss of
node 2. The judge allows that only if the job has no other sound host, and does not look at who was in the team.

**What is left to decide.** Either such a node should wait while it hears none of the job's other hosts, which would stop a job that has lost them one by one, or the judge should count the
hosts of the team. Neither has been tried, and the judge is unchanged.

**Test.** `a_deaf_member_of_a_team_of_two_is_expected_to_blame_the_other` runs the seed, and expects this failure.
