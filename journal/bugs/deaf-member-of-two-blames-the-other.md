# The judge forbade a deaf member of a team of two to go on alone

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 8103981 of the series, a job of four nodes began with nodes 0 and 2 only, and had all of its reads. Node 0 went deaf just as the other two started.
The three sound nodes went on without it. Node 0 went on too, alone, and recorded that node 2 was silent. The judge stopped the run there, since a host without a fault was left out.

**Cause.** The judge was wrong. Node 0 hears exactly what it would if nodes 1 and 3 had long been without power, and node 2 had just lost its own. That job must go on, since any one host may be
lost. So no node can do the one and not the other. Both sides give the same bytes, as [the promises](../../tests/promises.md#what-is-not-promised) say. The judge allowed for that only if the
whole job had one sound host.

**Fix.** The product is unchanged. The judge also allows it if the leader's last team had one sound host, and the leader hears no sound host at all. As before, the job must have had all reads,
and a fault must have struck the leader's own host.

**Test.** `seeds_that_once_blamed_the_wrong_host_pass` has the seed, which now runs to its end under all other checks.

**Changed tests.** The judge excuses that one further case. In return, `a_team_of_two_outlives_either_though_all_other_hosts_are_silent` demands its twin, which the judge of random seeds does not.

**Independent check.** By reading, the old judge was wrong: the deaf node cannot tell its case from one in which it must go on, and the
promises let both sides finish. The new one keeps all checks of the results and adds the twin case, which also held on real processes. Its
excuse is a little wider than said, since it takes the last team of either side, and of any size that has one sound host.

The excuse has since been narrowed to a last team on two hosts.

**A later check.** By reading only: the judge's excuse now needs a last team on exactly two hosts, which is strictly narrower. It still
takes the last team of either side.
