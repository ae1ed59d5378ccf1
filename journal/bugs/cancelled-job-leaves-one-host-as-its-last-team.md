# A cancelled job of `srun` left one host as its last team

**Found by.** An independent tester of the operator's tools, a model, in 4 of 9 cancellations. It came of the fix that refuses hosts which a job has left behind.

**How it showed.** A stream job with its state on the hosts' own disks was cancelled. Without one of its three hosts, the other two were then refused, though they had every batch.

**Cause.** The tasks end moments apart, so a new epoch began, and one member noted itself in it. The latest note of anyone counted as the last team.

**Fix.** A note gives the team's size. A team counts once all of its members are noted, or two hosts are, and its members keep their notes until a later one counts.
To count only whole teams would forget one that went on though a member could not write in OUT.

**Test.** `a_team_that_only_one_member_has_begun_leaves_no_host_behind` and `a_team_counts_once_it_is_whole_or_on_two_hosts`.

**Cost.** A member has two notes in OUT where it had one. A team of two of which one cannot write there does not count, and that one warns.
