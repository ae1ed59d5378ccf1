# While one of two racks was away, batches were acknowledged in the other

**Found by.** A tester of the core.

**How it showed.** Five hosts were in two racks. With the smaller one lost, all batches were acknowledged with both copies on two hosts of the other. Within 3 s of its return, all were
[in both racks again](copies-stay-in-one-rack.md). They would have been lost with the larger rack before then.

**Cause.** Copies were as far apart as the team allowed, and a stream waited only for a second host.

**Fix.** The view says whether hosts of two racks have joined the job, up or down. If so, a team in one rack acknowledges nothing, and pauses. A client's batches go to suppliers if only those are in
a second rack, and the last host of a second rack is not left out for being slow while a stream is open. The job has one rack again once all of its nodes answer from one, or the rest are given as `--gone`.

**The first fix spared a rack of one host.** If that is lost, P1 says that nothing may be acknowledged, and P19 that the clients go on with nothing asked of the user. No program can keep both, and the clients went on.
That put availability before saved reads, so such a job now pauses too.

A host that has never joined has not named its rack. Two such hosts are taken for a second rack. One is not, or no job under Slurm's topology could begin in one rack without a host that is dead from the start.

**Test.** `one_rack_acknowledges_nothing_until_a_host_of_the_other_is_back`, `one_rack_goes_on_by_itself_on_the_users_word` and `a_rack_whose_disks_were_full_holds_every_batch_that_is_acknowledged_afterwards`.
Without the fix, the first and the last had their batches acknowledged, and the second saw no pause. The last also fails if suppliers are passed over. `clients_go_on_without_the_only_host_of_a_second_rack_only_on_the_users_word` has its batches acknowledged with the first fix alone. It replaces a test that demanded just that. No test has a slow last host of a rack.

**Cost.** A job with an open stream or a pipe pauses while it has only one of its racks, and fails at `--pause-limit` unless a host of another returns or `--gone` is given. Before, it went on.
Jobs without `--rack`, or with only files, are not affected.

**Independent check.** Five hosts in two or three racks acknowledged nothing while one rack was left, also after a change of leader, and
when the last host of the other rack had a full disk. They went on when a host returned or `--gone` was given, and paused again if the
returned rack was lost once more. With one host of a second rack back, the acknowledged batches kept other reads out after all disks of the
first rack were emptied.
