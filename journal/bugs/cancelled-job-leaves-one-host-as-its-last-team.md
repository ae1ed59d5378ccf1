# A cancelled job of `srun` left one host as its last team

**Found by.** An independent tester of the operator's tools, a model, in 4 of 9 cancellations. It came of the fix that refuses hosts which a job has left behind.

**How it showed.** A stream job with its state on the hosts' own disks was cancelled. Without one of its three hosts, the other two were then refused, though they had every batch.

**Cause.** The tasks end moments apart, so a new epoch began, and one member noted itself in it. The latest note of anyone counted as the last team.

**Fix.** A team counts only once two hosts are noted, unless the job has only one, since it can acknowledge nothing before that. Every member notes itself that saves the bindings, and keeps its notes until a later team counts.
A first fix also counted a team all of whose members were noted. The tester's script still failed after 12 cancellations, since members that were leaving made no notes, and one host was then a whole team.

**Test.** `a_team_that_only_one_member_has_begun_leaves_no_host_behind` and `a_team_counts_once_it_has_the_hosts_to_acknowledge_a_batch`.

**Cost.** A member has two notes in OUT where it had one. A team of two of which one cannot write there does not count, and that one warns.
