# A job split, and published two different assemblies with exit 0

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In four ways, each with a partition and a client on each side: `coordination/one-empty-disk-splits-a-job`,
`histories/old-disks-split-a-job`, `coordination/job-splits-with-no-disk-lost` and `scale/minority-that-holds-the-sample-splits-the-job`.

**Cause.** Two sets of nodes could both be "most of the last team". A restarted node counted, though its disk was empty or old, and its
predecessor had already helped the other side. A team went on without most of the last if those were on one host, and they then gained a
second. And 32 members stood for a larger team, all of which could be on one host.

**Fix.** One rule, in `coordinator/succession.rs`, on which founding a Raft group no longer bears. A team of a job with streams must have most
of each team that may be the last. Only *witnesses* count: processes that have worked on the job, or are their node's first. Others count if
every node answers, or if `--gone` names the rest. That word lapses once its process has worked on the job.

- Every member counts, and every host weighs the same. That replaces the exemption for one host, and still lets any one host of three be lost.
- A process takes a view only if its leader knew of the view that the process has, and it introduces itself again after it has heard another
  leader. So two leaders cannot both count on it. I found that gap, and the next, by reading.
- A closing is acknowledged only once most of the team has synced it, so that any later team knows of it.

**Test.** `an_empty_disk_makes_no_majority_of_a_team_that_has_gone_on`, `most_nodes_with_old_disks_form_no_second_team`,
`a_host_that_is_cut_off_forms_no_team_though_it_has_most_nodes` and `a_host_with_every_third_node_forms_no_team`. Without the fix, the wrong side
forms a team in each. `the_users_word_lapses_once_the_job_goes_on`, `a_closing_is_not_acknowledged_until_most_of_the_team_has_it` and
`a_node_that_two_leaders_count_on_joins_the_second_team_only_once_its_leader_knows_of_the_first` guard the rest. The last two were seen to
fail with their own rule taken out.

**Changed tests.**

- `two_groups_that_coexist_lose_no_batch_and_become_one` enshrined the split. It is now `most_nodes_with_old_disks_form_no_second_team`, with
  the same faults, seeds and checks, and it also demands that the second group forms no team.
- `two_groups_that_exist_at_once_lose_no_acknowledged_batch` first demands that the old disks acknowledge nothing. It then gives them a false
  `--gone`, and goes on as before.
- These restart most nodes while others are absent. They now give `--gone`, and are otherwise unchanged: the two `a_closing_that_was_undone…`,
  `a_stream_whose_closing_is_undone_by_an_old_disk_cannot_grow`, `three_voters_that_are_cut_off_from_most_of_the_team_acknowledge_nothing`,
  `most_voters_form_no_team_without_most_of_the_last`, `a_node_that_was_cut_off_while_its_job_ended_does_not_lead_the_next`,
  `empty_seeds_do_not_found_a_second_job_and_all_may_restart_without_them` and `the_rest_may_restart_soon_after_a_host_with_most_nodes_has_died`.
- The recorded schedules restart a node with `--gone` for those that are lost for good, but only while the running nodes are no majority.
- The unit tests of founding have moved to `poll.rs`. An exact tie now goes to the seeds and not to the voters, so two of their cases name
  the losing half by the seeds.

**Cost.** A job with a stream or a pipe now pauses, and then fails with the way out, where it used to go on:

- It is resumed, or half of its team restarts at once, while any node is absent. In a team of two, that is the restart of either.
- A node of `--peers`, or of a resumed job, is lost in the moment between the last node's arrival and the meeting of the first team.
- Most of its hosts are lost at once, though they had few of the nodes.

A closing waits for the syncs of most members, and not of two. There is a new option, `--gone`. Views, hellos and heartbeats have new fields,
and so has the manifest.

**Independent check.** By reading, I found no split without a false `--gone`, but [that word did not help a job that had not begun](gone-does-not-help-a-job-that-has-not-begun.md), which is fixed.
The two tests of two groups keep their faults and checks, and demand more. The tests that give `--gone` keep their checks, but no longer show that the job goes on unasked, which is the stated cost.
The recorded schedules give only a true word. The two founding cases follow the new tie-break, and `of_two_sides_exactly_one_wins` tries every tie.
One doubt is untested: a team is weighed by the hosts in the leader's manifest, and two leaders may know different hosts for a node that has moved.

**A later change of a test.** `a_node_that_two_leaders_count_on_joins_the_second_team_only_once_its_leader_knows_of_the_first` failed at its
first assertion, which only sets its case up. No follower had reported an epoch, so the leader rightly went on gathering the nodes when
one was lost. One follower now reports it first. The assertions are unchanged.

**Independent check.** The new set-up is as strict, and the old one was wrong. With every report at epoch 0, the leader takes the loss for part of a cold start,
and gathers for 5 s, while the test's clock stands still. That rule is older than the test, so the change hides no regression. The first assertion still demands
a view that does not follow the rival, and the last one a view that does. The test was seen to pass, but was not run against a leader that lacks the rule which it tests.
