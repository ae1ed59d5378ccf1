# A leaving node ended before it had handed its reads over

**Found by.** The developer of the store, a model. An independent tester of the store, a model, found the third case, and the simulator the fourth.

**How it showed.**

| Case | Cause | Fix |
|---|---|---|
| Its nearest 160 nodes were silent, and it found no taker | It asked 32 at a time, for 10 s | It asks four more for each that does not answer, until it has asked all |
| On a link of 5 kB/s it ended with its own file unread | The batches starved its heartbeats, so each team gave it up | It needs no team for that any more |
| In a paused job it handed over 18 of its file's 121 batches | Only a team read files | It reads the files of its host into its own store, and the copier sends them meanwhile |
| All nodes got SIGTERM just after a cleaner had come by, and every acknowledged batch was lost | Deleted files were looked for every 10 s, and went with the process | It looks once more before it ends |

The copier waits for as long as bytes move, and needs no heartbeats. That is why one change mends the second case and the third.

**Test.** Without the fixes, `a_leaving_host_finds_the_one_heir_among_hundreds_that_are_silent` fails in both seeds, and `a_leaving_host_gets_its_own_file_through_a_link_that_starves_its_heartbeats` in 1 of 16.
`a_host_that_leaves_without_a_team_reads_the_rest_of_its_own_file` and `hosts_that_all_leave_first_save_what_a_cleaner_has_deleted` fail in all.

**Cost.** A node that is cut off with an unread file of its own stays for up to 20 s. Without a team it reads on one thread, and needs room on its own disk.

## Own files without a team

The first version handed over a file that had been edited since the job began, and a tester's job mixed both versions and exited with 0. Now only a file with the job's first stamp is read without a team.

Two hosts that named the same file, and left a paused job together, each counted on the other. A leaving node now asks up to 32 others which files they could hand over, and reads those that no host which stays has.
If none answers, it reads only what no other host has named, so a job that is ended as a whole reads nothing.
It asks again once any node has taken its batches, since a tester's heir was out of reach just for the first question.

**Test.** `two_hosts_that_alone_have_a_file_hand_it_over_without_a_team` and `two_hosts_that_alone_have_a_file_hand_it_over_to_an_heir_that_is_late`.

**Cost.** Such a node waits up to 2 s for silent ones. Where each host has a copy of its own, only the first can be handed over without a team. That one is then read though other copies stay.

## A thin link

On a link of 5 to 10 kB/s, `a_leaving_host_gets_its_own_file_through_a_link_that_starves_its_heartbeats` failed in 11 of 300 seeds. Teams took the node back and lost it until the pause limit, each time filling
the link with the same batches. Or its questions to the others took longer than the 2 s for which it waited, and it ended.

**Fix.** Once two teams have lost it without a batch arriving, the node joins no more, and hands over by itself. It gets 10 s for that if it owes a file. It waits 4 s longer for answers after each round that has had none.

| Tried | Seeds of 300 that fail |
|---|---|
| Count the teams in which copies were on their way. A file that is read in slices travels over the team's links, and was not counted | 11 |
| Count its losses instead, and join no later team | 7 |
| The same with 20 s for the hand-over, which would outlast Slurm's usual notice | 4 |
| The same with 10 s, and a growing wait for answers | 2 of those 7 |

Those seeds chose that fix. Of 300 fresh ones, 16 failed with an earlier build, and 8 with it, all at 5 kB/s. The link was still full of what the node had sent to its teams, for up to 20 s, when its time was up.

**The rest of the fix.** The node had taken that for a dead link. But it has heard that a team has lost it, which no dead link could have told it. Such a node gives up only once nothing has moved for 30 s.

| Tried | Seeds of 300 that fail |
|---|---|
| Nothing more | 7 |
| Withdraw at the first loss. One team is enough to fill the link | 10 |
| 30 s after a loss. This was kept | 0 |
| Both | 0 |

Seed 80 then failed again, when the manifest had grown by a field. The node's answers came late, since the way to it was full too, and each of its calls still had only 10 s. Those now get the 30 s as well.
To stop the node's own introductions did not help. Those 300 seeds chose the fix. Of 600 fresh ones, from 75000000, none fails.

**Test.** `seeds_in_which_a_leaving_host_once_ended_on_a_full_link_pass`.

**Cost.** A node whose link dies just after it has heard of its loss stays for 20 s longer.

## Batches that came after the hand-over

An independent tester of recorded histories, a model, sent SIGTERM to five of six hosts during a stream. In one of 28 runs, an acknowledged batch was then on no host that stayed.
Another then lost over 40 batches in half of its runs, when a team of two left together while the third host came back from a cut.

**Cause.** A node that was still in the team went on saving batches while it handed over, by a list that could be 5 s old. Where only leaving nodes were in a second rack, both copies could go to those.

**Fix.** Before its last hand-over, a node's store stops taking batches from any team.

**Test.** `hosts_that_have_handed_over_take_no_more_batches` fails in 15 of 16 seeds without it. `five_of_six_hosts_leave_while_a_client_saves` has the first tester's case.

**Cost.** A stream that needs a leaving host for its copies pauses a few seconds sooner.
