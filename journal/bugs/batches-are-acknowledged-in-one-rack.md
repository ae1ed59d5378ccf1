# While one of two racks was away, batches were acknowledged in the other (open in part)

**Found by.** A tester of the core.

**How it showed.** Five hosts were in two racks. With the smaller one lost, all batches were acknowledged with both copies on two hosts of the other. Within 3 s of its return, all were
[in both racks again](copies-stay-in-one-rack.md). They would have been lost with the larger rack before then.

**Cause.** Copies were as far apart as the team allowed, and a stream waited only for a second host.

**Fix.** The view says whether the job has two hosts outside its largest rack, up or down. If so, a team in one rack acknowledges nothing, and pauses. A client's batches go to suppliers if only those are in
a second rack, and the last host of a second rack is not left out for being slow while a stream is open. The job has one rack again once all of its nodes answer from one, or the rest are given as `--gone`.

**What no fix can do.** Take a job in which one host is alone in the second rack, and lose that host. Every node that is left is in one rack. P1 says that nothing may be acknowledged then, and P19 that
the clients go on with nothing asked of the user, which takes acknowledgements. No program can keep both. There the clients go on, as they always have, with copies on two hosts. That is the only such case:
with two hosts outside the largest rack, any one loss leaves two racks.

**Test.** `one_rack_acknowledges_nothing_until_a_host_of_the_other_is_back`, `one_rack_goes_on_by_itself_on_the_users_word` and `a_rack_whose_disks_were_full_holds_every_batch_that_is_acknowledged_afterwards`.
Without the fix, the first and the last had their batches acknowledged, and the second saw no pause. The last also fails if suppliers are passed over. `clients_go_on_without_a_host_that_has_a_rack_to_itself` passes with and without it. No test has a slow last host of a rack.

**Cost.** A job with an open stream or a pipe pauses while it has only one of its racks, and fails at `--pause-limit` unless a host of another returns or `--gone` is given. Before, it went on.
Jobs without `--rack`, or with only files, are not affected.

**Independent check.** Five hosts in two or three racks acknowledged nothing while one rack was left, also after a change of leader, and
when the last host of the other rack had a full disk. They went on when a host returned or `--gone` was given, and paused again if the
returned rack was lost once more. With one host of a second rack back, the acknowledged batches kept other reads out after all disks of the
first rack were emptied.
