# One assembly for each job

**Problem.** On 8 hosts, three of the five voters were killed together, and the others founded a new group and carried
on. The three were then cut off and restarted on their own disks. By those disks they were still most of the voters, so
they founded a group too. With a client on each side, two closings of one stream were acknowledged and two different
`contigs.fa` appeared. [We had believed](coordination.md#what-remains) that this took old or empty disks.

**Cause.** A group could be founded by most of the last voters *or* by most of all nodes, and those two majorities need
not have a node in common.

## Options

| Option | Verdict |
|---|---|
| Always need most of the last voters | Killing three voters of 64 nodes would stop the job. Not built |
| Always need most of all nodes | A job could no longer shrink node by node and lose its leader. Not built |
| Let no new team have less than most of the one before, checked as the team forms | It is the textbook's dynamic voting, and also closes the cases under "What remains". But it needs another synced record, and a job could not outlive a host that has most of its nodes. It was [built later](#most-voters-and-under-half-of-the-team), without either flaw |
| **Founding takes most of the last team** | Chosen. The team is already in every manifest |

Of a team of more than 32, a fixed sample of 32 stands for the whole, so a founder polls at most 32 nodes more than before.

## What I got wrong

- **Ties.** I first gave a tie to the half with most of the voters. The simulator failed that in 2 of 650 seeds. In the
  one that I read, a job of three had shrunk to two, who were also its voters, and one of them was paused for good as
  the third came back. A tie now goes to most of all nodes, and only then to the voters. Comparing in a fixed order keeps
  any two winning sets from being disjoint, which "either will do" does not. It also made the rule for a job that has no
  team yet a mere case of a tie, so three seeds with empty disks can no longer found a group by themselves.
- **The rule alone leaves the mirror image open.** Raft needs only most of the voters. Cut three of them off from the other
  five nodes, let them finish and exit, and heal the network: the five find the voters' addresses refusing connections,
  take them for dead, and acknowledge batches anew. So a node that has found most voters silent, or has itself been
  paused for 8 s, now counts only voters that answer. The price is that a job whose voters' hosts lose power, and
  come back without their nodes, waits for those to be started.

## Evidence

On 8 hosts of 2 cores, each case was run once with each build, with a client on each side that brought another sample.

| Schedule | `8f81d83` | `c4b651c` |
|---|---|---|
| Three voters are killed, cut off and restarted | Two different `contigs.fa`, and all exit with 0 | The five publish. The three acknowledge nothing, and exit with 75 |
| Three voters are cut off and finish, and the network then heals | Two different `contigs.fa`, and all exit with 0 | The three publish. The five acknowledge nothing, and exit with 75 |

In the simulator, 17,000 runs on fresh random seeds passed. So did 150 fresh seeds of each scripted scenario (the one
of a thousand nodes was not run), except for seven that fail in the same way without this change:
four of `hosts_that_are_all_slow_are_not_left_out`, and three in which
a job of one node ends before its client hears that the stream is closed. Six of the large scenarios, among them
`lost_voters` and `old_voter_disks`, passed on 40 nodes, where a sample stands for the team. Of 40 random schedules on real
processes, 39 passed. In the other, two nodes were killed while they were stopped, by a signal that the test had not
sent and whose sender was not found; that seed passed when it was run alone.

## Tests

`two_groups_that_coexist_lose_no_batch_and_become_one` brought three of eight nodes back with old disks, and demanded two
leaders. That no longer makes a second group, which `a_minority_of_the_last_team_founds_no_second_group` demands instead. The
old scenario keeps all its checks, with five old disks of eight.

## Most voters, and under half of the team

Raft needs only three voters. So three of eight nodes went on, and the other five founded a group as soon as they took the three
for dead: behind a firewall that refuses connections, or after a restart. Nobody can tell those from a crash, so one of the
two sides has to stop.

| Option | Verdict |
|---|---|
| A process that has just started counts only voters that answer | It is one line, but leaves the firewall. Not built |
| No job goes on without most of its last team | It would stop jobs with files, whose two sides can only give the same bytes. Not built |
| **A job with streams forms no team whose outsiders could found a group and acknowledge reads** | Chosen. It asks the same function as founding does. Outsiders on one host acknowledge nothing, so a job still outlives a host that has most of its nodes |

Comparing each team only with the one before is not enough. The leader gives up refusing nodes one at a time, and each of those teams is
most of the last, though none ever meets. So a view lists the earlier teams until a member reports that all have met. That needs no
further record on disk, which I had expected.

At first I told hosts apart by their addresses. A random schedule (2420004) then stopped after the loss of one host, whose three nodes each had an
address of their own. The manifest now records each member's host. That schedule and 50 fresh ones then passed.

`most_voters_form_no_team_without_most_of_the_last` failed 24 of 24 seeds before. Three tests on real processes had relied on the hole.
The two in which three voters finish alone now have files in place of a stream, and a new one forbids that with a stream.
`two_groups_that_exist_at_once_lose_no_acknowledged_batch` now lets the team of five meet before it kills two more, and has the same checks.

On 8 hosts of 2 cores, once with each build: three voters were cut off and sent one sample, all were stopped, and the other five were started
again and sent another. `bb507ec` published two different `contigs.fa`, and all exited with 0. At `10dc4e7` the three acknowledged no closing,
and only the five published. The first case of this entry held there too. The firewall was tried only in the simulator.

## Two groups at the start

A poll waits a second for a silent node, so its other answers are that old. In seed 351093 the network split meanwhile, and two founders
each had most of their own voters on their side. Each drew a job and formed a team. Both could acknowledge batches, and when they met, the nodes
of one were refused as left over. In a script of this, 58 of 200 seeds took other reads under an acknowledged name, and the rest had nodes refused.

- A job with streams is now drawn only by a leader that hears most nodes, with ties broken as in founding. All 200 seeds of
  `two_groups_that_are_founded_at_the_start_draw_one_job` then pass.
- A node may be counted by one leader and then go over to the other, so two jobs can still be drawn. It joins only one team, though. So until a team has
  met, all nodes stand for the last team. `a_node_that_changes_sides_at_the_start_makes_no_second_team` failed 100 of 100 seeds without that, and now passes them.

- When the network heals in that script, the group whose job has never begun may prevail. It refused the others as left over, which stranded their acknowledged
  batches, in 49 of 100 seeds. (`2b4a44e` took the healing out of the script for that reason; it is back.) Now a leader none of whose followers has begun its job
  leaves its group when it meets a process that runs another job with streams, and the next group chooses between the manifests as usual. 2,000 of 2,000 seeds pass.
  Two narrower rules failed: only in the first epoch (8 of 1,000 seeds), and only once the leader has heard from itself (476 of 2,000).

- If both sides were exactly half of the nodes once the one that changed sides was lost, both began: `two_halves_that_have_both_drawn_a_job_make_one_team`
  failed 40 of 40 seeds. Drawing a job broke that tie by the seeds, but forming a team did not. Both now ask one function (`9724e99`), and 200 of 200 pass.

## What remains

Two groups can still exist if most of the last team comes back with old or empty disks, cut off from the rest. A job with only
files can also be finished by both sides of a firewall, with the same bytes.

The first of those has since been [mended](bugs/one-empty-disk-splits-a-job.md), by a rule that also replaced the sample of 32 and the exemption for one host.
