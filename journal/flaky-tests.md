# Looking for tests that fail now and then

**Problem.** The tests had all passed, and then one failed on another machine, because of a real bug. With some 200 tests
of real processes, a chance of 1 in 1,000 in each fails one run in five. So every test was run many times.

**How.** Each test in a process of its own, 50 to 100 at once on 12 to 16 cores, or 6 to 24 on two; and whole test programs
with 32 threads, or with two on two cores. That found two bugs and then no more. So a preloaded library added random delays
to syncs, to writes on sockets and to the start of processes, which found three more in fewer runs.

| Runs | Before: failed, of | After: failed, of |
|---|---|---|
| Single tests, many at once | 2 of 6,868 | 0 of 3,420 |
| Single tests, on two cores | 0 of 1,398 | 0 of 574 |
| `it_goes_on_when_a_missing_file_is_put_back` alone | 1 of 315 | 0 of 690 |
| The two `killed_at_start_up` alone | | 0 of 344 |
| With delays of up to 3 s in syncs | 1 of 2,460 | 0 of 3,184 (up to 1.5 s) |
| With delays of up to 7 s in syncs, 5 s at the start | 30 of 784 | 6 of 980, with bug 3 mended but not 4 or 5 |
| `whose_disk_hangs`, with those delays | 5 of 9 | 3 of 24 |
| Whole test programs | | 0 of 61 |
| `checker/run --schedules 4`, with partitions and without | 0 of 17 | 0 of 44 |
| `tests/slurm.sh`, beside some 100 other tests | 9 of 44 | |
| `tests/slurm.sh`, eight at once | | 0 of 46 |

"Before" is before the last fix that bears on the row, not one commit. No test was changed.

| | How it showed | Cause | Fix |
|---|---|---|---|
| 1 | The launcher could not restart a node: "address already in use" | The kernel had given the dead node's port to another job | The launcher keeps each port bound, without listening, so dials are still refused |
| 2 | Two nodes were lost, yet no batch of one file was | Second copies took turns among the partners. Two threads that sent two files in step gave each file every other partner | Each source has turns of its own |
| 3 | A node that had joined was not in the first team | The 5 s of gathering ran out while its inputs were being committed | Whoever has come is waited for |
| 4 | A node's death was recorded as a broken link, and cost two epochs | A busy leader read its last beat after the first complaint, and took it to be alive | Its probe must have come back too |
| 5 | With a disk that hung, a stream got 5 s of headway and then stood for 12 s | The node was taken back after each time on the bench | It says that its sync is stuck, and stays out unless the job is paused |
| 6 | The warning about Slurm's flags was missing | The job had ended before `scontrol` answered | The task waits for that at its end |

The cause of 2 was confirmed with a log of each copy's partner. Of the 30 failures under long delays, I read 20, and 18 were 3.

**Slurm.** Its failures came in groups: separate clusters stood still for a minute or more, and went on in the same
instant. The one time that I looked, `squeue` was waiting for the kernel's lock on network devices. That was held for
the removal of a checker's namespaces, which in turn waited behind hundreds of starting processes. `.ci/run` runs these one
after another. For the second group of failures, this cause is only a guess.

**What remains** are limits that do as they say. With syncs that take up to 7 s, a job with `--pause-limit 10` can find no
leader in time, `thresh status` can give up after its 5 s, a node can start after the others have been refused and have left,
and 77 batches, saved one by one around a disk that hangs, can take more than the test's 100 s.

A test of processes now shows their logs when it fails, and is ended if it hangs; a fault test also shows the job's status
and where each node is; and the checker prints the end of a failed schedule's history and logs.

## A later one: the rate of a stream

`streaming_logs_its_batches_and_their_rate` failed in three of four full runs, and passed alone. With its folders in memory
and another test run before it, it failed in 1 of 6 runs, and the log said why: its first line, 0.24 s into ingest, already had
all 115 batches. The log looks at the job four times a second, and takes a rate from two looks. The test wrote half of the
stream at once and then held the pipe open, so if all of that was saved before the first look, no later look saw any work. The
log was right not to give a rate. The test was wrong, and failed on a *fast* machine, which is why delays had never shown it.
It now waits for the first line before it writes. It also passed its second check only because the first had taken longer than
the client's 5 s between lines, and it now waits for those itself.

The other tests that wait for a line or sleep were read for the same kind of luck. Each waits for a state that lasts until the
test ends it, such as a pause or an open stream. Three sleep, and would only test less if the machine were slow.

## A lock that outlived its process

`force_does_not_discard_acknowledged_reads_because_a_file_was_touched` failed once on a busy machine. It kills a job and starts it again at once, and one new
node found its folder "in use by a running job". Presumably the killed node had already left the list of processes while its last thread still held the lock. A
user's script can meet the same, so a node now waits up to 2 s for a lock. The test is unchanged.

## Two failures that were not chance, and what one of them uncovered

A full run on a loaded machine failed twice. Load had no part in either.

**`slices_that_are_saved_are_not_read_again`** seemed to read saved slices again, so a lost access point or a save on its way was
suspected. But the error said "after 0 bytes of text", and the test did not end in any of three runs alone. Since gzip is
inflated straight into the parser's buffer, merely opening a file had inflated 256 KiB, which reached the part that the test
overwrites. Opening now inflates 4 KiB. The test is unchanged, and passed 30 of 30 runs at a load of about 80 on 32 cores.

Worse, that job went through 190 epochs and never ended. It took three faults of the system:

| Cause | Fix |
|---|---|
| The slices took any failure to open a file for the node's own, even damage in the file. So each node in turn was left out | Damage ends the job at once, as it does for one reader, unless the file has just been modified |
| A file that keeps its size and time was taken to be readable, whatever had happened to the last team. Lost permissions or a bad block would have done the same | The node that fails notes the place. Every member of later teams tries that place before it offers to read the file. If none can, the job pauses and gives the error, and goes on when one can |
| A leader that is left out hands over, and the next began the pause limit anew | The leader tells the nodes for how long the job has been in trouble, and its successor goes on counting |

Two other designs were dropped without being built. Failing when several nodes report the same words would end a job during a
short outage of a file server. Keeping the time of trouble in Raft's state would leave it there after the trouble is over, since
nothing is committed then.

Each fix has a test that fails without it. Nodes of the fault tests now obey permissions even under root. A bad block has no
test. It was tried by hand, with a preloaded library that fails reads of one byte: plain and gzip files, single and paired, on 1 to
8 nodes. All five jobs paused in their second epoch, and failed at the pause limit with the file's name. Other causes that all
nodes share, such as a bad block in a touched file that is being compared, still make epochs until the pause limit.

**`a_node_or_the_power_is_lost_while_mate_pairs_make_the_scaffolds`** was wrong. It held a node at waits 15, 30 and so on to 90,
and the phase now has 85 to 89. It now strikes at every fifth wait until the phase ends, and demands at least 12 faults. That
makes 17 instead of 6, and waits 15 to 75 get the same kinds of fault as before.

## A stop that a follower had still heard

`a_stop_is_not_acknowledged_by_a_leader_that_has_just_been_cut_off` failed once on a crowded machine. It asked for the stop as soon as it had signalled the
followers, whose threads run on until one of them is scheduled to obey. The leader ended as only a committed stop makes it, so a follower must have answered.
The test now waits until every thread has stopped. What it demands is unchanged.

## A power cut that let `srun` speak

A tester's script cut the power of a Slurm host as `cut_power` in the harness did: it stopped the host's processes, and then killed them, parents first.
In 3 of 10 runs the job was not requeued, and the one log that was read shows that the watchers' step had been cancelled. The likely cause is that the
kernel wakes a stopped process whose group is orphaned, so that `srun` could cancel its step on the other hosts. No host without power does that. With the
youngest killed first, 5 of 5 runs were requeued.

`a_job_that_loses_the_host_of_its_script_is_requeued` was not seen to fail, but had the same race. The harness now kills the deepest processes of the tree
first. It goes by their parents, since process ids wrap around. It also lists the processes with one `grep` and not one for each, so that
the list is fresh when it is used. No limit has changed.

## A state folder that a job under Slurm left behind

In one of 15 runs of `jobs_under_slurm`, the requeued job of `a_job_that_loses_the_host_of_its_script_is_requeued` completed with the right contigs, but
`OUT/state` was still there. What it held was not kept. Three of its tasks ended within 2 ms. That is [a race of the product](bugs/tasks-that-end-together-leave-the-state-folder.md), and is mended.

## A held node that was taken for sick, and a folder that had gone already

`nothing_is_answered_before_the_barrier_and_everything_right_after_it` failed once. It holds one node before the barrier, and asks for a lookup with a time-out of 2 s. Since clients have waited
while a job advances, that took over 4 s, which is just when the leader rightly leaves out a node that stands still. The question again ends after 2 s, as it did when the test was written.

`a_file_that_is_damaged_after_some_of_it_was_saved_ends_the_job_at_once` failed once in the harness. The job had ended within 30 ms of the kill, and had moved the dead node's folder
aside before the harness could wipe it. A folder that has gone is now accepted there. What the test demands is unchanged.

An independent reviewer judged both the test and the harness wrong, and both changes as strict. The second is shared by all tests that destroy a node, which no longer notice a folder that has gone too early.

## Damage that left a whole checkpoint

`superseded_checkpoints_are_deleted_and_a_damaged_one_is_computed_again` failed in a fresh clone: the resumed job went straight to publishing, and its contigs were right. The test
spoils the second half of every file. With two copies of each part that had always cost some part. With three copies on three nodes, each node's own parts are the first third of its file,
unless its partners' arrive sooner. If all three write their own first, the first halves add up to a whole, and the job is right to use it. The test now also spoils part 0 in every file.
What it demands is unchanged.

## A node with nothing left to count

`the_second_of_two_hosts_leaves_the_result_alone_if_the_first_has_been_stopped_meanwhile` once waited in vain, at a load of 250, for node 0 to do its first unit of work in `count`. The log shows that node
entering the phase and then waiting for the other, which had been slow. So it must have counted all of its shards while the scatter was ending. Every test that holds a node in `count` had that race.

I first made the rig count the node's next wait as its step. But a node that is held within a wait says that it is waiting, and with the race forced, a test of hung nodes then got the wrong message.
So the tests are unchanged, and a node's last shard now waits for the end of the scatter. That costs at most the time of one shard.
Later the wait went too: the shard is counted at once, and only its report is left to `count`.

## A thin link that was not the narrowest place

`a_host_with_a_thin_link_is_named_and_left_out` failed once, at a load of 150 on 24 cores. The leader warned of the host after 9 s, but did not leave it out in 100 s. The test's client sends one batch at a time.
In the three readings of the log, the host moved only 16 to 24 kB/s where it had reached 42, and its links were busy for 24 to 32% of the time. A host may cost a third of the time, so its debt never passed 3 s.
The likely cause of the rest is that every process waited for a core, which was not measured. The job then ended with "no client", since the harness sends none of the reminders that `submit` and pipes send.

Nothing was changed then. [The true cause has since been mended](bugs/tests-of-sick-hosts-fail-on-a-crowded-machine.md). A lower tolerance would drop hosts that are only a little slower than the rest, as most real ones are.

## Five tests that could pass without their case

| Test | Its weakness | Now |
|---|---|---|
| The three `nodes_that_were_..._do_not_run_the_job_again` | They stopped watching after 20 s, and survivors may go on after 30 s or more | They watch until those nodes have ended. The pause limit is 60 s instead of 100, so that this is within the harness's patience. The survivors' waits are parts of that limit |
| `a_swap_is_undone_though_its_killed_writer_has_yet_to_let_go_of_its_lock` | It let go of the lock after 500 ms, which may be before `check` has started | It lets go once `check` has been refused the lock |
| `cold_files_give_the_same_contigs` | Nothing showed that a file was read past the cache | It demands such a read, wherever the filesystem can tell that a file is cold. There were 36 |

## Clients that read nothing for a minute

On a crowded machine, four of the six schedules of `random_schedules_keep_every_promise` timed out before any fault. Each `submit` left its pipe unread for 50 s or more, and then saved everything at once.
I first suspected that day's change to the client, and then the kernel's table of neighbours. But before it reads, a client [looks for what feeds its pipe](writers-of-pipes.md), and searched all of `/proc` once for each pipe that the writer reads.
The writer was the test, which keeps starting further clients and talks to them through pipes. Each led back to the test, which had new pipes by then. So the look ended only once the searches outran the starts.

A script that drives thresh on a busy login node would meet the same. Now a look inspects each process once, and searches for all pipes of one depth together.
Beside 60,000 open files, a writer that starts ten programs a second had held a tiny job for 17.6 s, and now holds it for 3.6. The test is unchanged.

## Nodes that die one after another

Tests end a job by killing each node and waiting for it, so the rest may become a team meanwhile. With 400 ms between the kills, two of the 426 tests of `ownership` failed.
One was [a flaw of the product](bugs/crowded-host-is-not-refused-if-the-job-once-had-another.md#again-if-the-tasks-die-one-after-another). In the other the job rightly asked for `--gone`, so that test now kills all nodes before it waits. An independent reader accepted that.
