# Two submissions that started together both ran in one OUT

**Found by.** An independent tester of operations, a model.

**How it showed.** One command was queued twice, and Slurm started both at once. A later resume picked the empty twin, and a closed stream took other reads.

**Cause.** A step asked only the nodes in the list of peers, which is written after the tasks have met.

**Fix.** Once its own tasks have registered, a step also looks for those of other Slurm jobs, so at least one of two sees the other. It is refused if most of those still listen. If neither has its list yet, the one whose name sorts later gives way.
That needs no locks, and also finds a suspended job that has its state on other hosts.

**Test.** `a_second_submission_is_refused_before_the_first_has_listed_its_peers`, and `of_two_submissions_that_start_together_one_runs`, which depends on a race to fail.

**Cost.** Up to 2.5 s at the start, if a host of a cancelled job is silent.

**What I had not foreseen.** A tester started two steps within one Slurm job, and had a cleaner delete the empty registrations. Such a step now counts until it is in the list of peers, and registrations and locks have a byte.
The meeting places of killed steps also piled up, so that a test which fails each call in turn never came to an end. A step that has begun now removes them.
