# Changes to existing tests since a0476b4d

An independent checker, a model that wrote none of them, judged these changes up to 910694a6. The verdicts are model-labelled, and by reading: no test was run, and no edit below was compiled.
No must-pass seed was dropped, no time limit of a fault test was raised, and no test is newly ignored. One simulated workload was made smaller after a failure. Imports, renamings and cases that were only added are left out.

| Change | Commit | Verdict | Why |
|---|---|---|---|
| Simulated jobs with Hi-C or a relative have 900 ordinary pairs, for 2,200 | 92c65219 | **Objection:** the workload was eased after a failure | Seed 21 ran out of its 60 s. The test may well have been wrong, since no fault was in force and the job ended right with more time. But its replacement is not as strict: the depth falls from 10x to 4x in every job that assembles, and seed 21 now draws other reads. Edit: restore 2,200, and allow those jobs alone the time that their further bytes need on the drawn network. Or keep the old job as a kind of its own, with seed 21 as an expected failure and an open bug |
| `RACES` gains 31100029, 61034575, 73002096, 73034916, 75010142, 75027882 and 75046542 | c6169c75, e39dd962, 05c2a948, 8cbbe396, 1cf205be | **Objection:** looser | They had to fail, and now pass, so they had to change. But a seed replays exactly, and these may now get their old failure back unseen. Three were never traced, so it is not known that only timing made them pass. [The same was objected to before](changed-tests.md). Edit: move the seven to `campaign::run_all`. Their bugs stay open, and their entry says that these seeds no longer show them |
| `seeds_that_begin_during_the_reading_...` (new) no longer demands a wrong guess of k | 4f307cab | **Objection:** looser | The demand rested on one seed in 200. But no other test demands the branch that drops an early scatter, on which exact counts depend. Edit: run a few seeds that force a wrong guess, or pin one that has it, and demand `WRONG_GUESSES` of those |
| `a_batch_is_granted_to_one_member_however_often_it_asks` went with its type | acb0228b | **Objection:** looser | The new tests of `Backlog` show that a task leaves once. What a repeated request, an overtaken one or one of an old epoch gets is now decided in `LatestBacklog::answer`, which has no test of its own. Seed 1193 found a bug there, but meets it only by timing. `tests/promises.md` still names the deleted test. Edit: test those three cases under the old name |
| `shuffled-common-lane-counts-twice.py` became `a_common_lane_is_refused_although_one_file_is_shuffled` | 49765b7d | The port is as strict. **Objection** to what is left | It demands the refusal at half the depth, and that sound lanes pass. But the line stays in the known issues, for a lane with hardly any duplicates, and has neither an expected failure nor a †. Edit: keep the script, with distinct reads in its common lane |
| `a_node_is_lost_around_the_saving_of_each_pass` | bc622fad | Sound | Over 20 waits stood for a second pass. It now demands the exchange of `extend_again`, which only a later pass makes, and more waits than the phase has named steps. A loss still falls on every second wait. Copies now run behind the work, so a loss meets one in flight only by chance |
| `resuming::is_built_again` | db769b61 | Sound | It spares the new tallies, which have no body. Every part is still damaged, and counting must still be repeated |
| `a_finished_job_is_not_revived_by_a_node_that_missed_its_end` | 05c2a948 | Sound: the script was wrong | It wipes the disk only of a node that has succeeded and keeps no record. The real command then marks that folder as spent and deletes it, and the script did so for the others already. A node that missed the end keeps its disk. The 60 seeds and the assertion stay |
| The simulator's tight memory is 84 MiB, for 76 | bfb55764 | Sound | A pool is the memory less the overhead, and both rose by 8 MiB. The test of memory that failed is unchanged, but takes its limit from the program, whose least memory rose by 8 MiB for 4 MB of code. The changelog tells users |
| `an_interrupted_evaluation_with_a_stream_...` gets `--allow-overlaps` | 49765b7d | Sound | It submits the reads of its own file, which is now rightly refused. The command that must be refused has no such option, and must give the same words |
| `a_file_that_is_submitted_as_well_...` (new) | 49765b7d | Sound as it stands | It demands exit 1, the reason, and an exact count after the resume. The form that failed under load was not committed, so the two could not be compared |
| `shares_follow_the_nodes_that_slow_down_or_recover`, `a_node_that_counted_slowly_...` | 0783f190 | Sound | They pin exact paces in place of slots, with rounder times. The same nodes must slow down and recover |
| `only_the_much_slower_shed_work_...` is deleted | 0783f190 | Sound | Its rule is gone. The tests of `apportion.rs` pin the new one exactly, with its bound on shares |
| `a_value_that_is_read_in_passing_...` is deleted | 03558b28 | Sound | Nothing of that API is left |
| `small_exchanges_of_a_large_team_...` | 616e980a | Stricter | `Volume::Small` is gone. The five old steps and both bounds stay, three mixed steps are added, and the sum now shows each rank |
| `a_node_that_has_ended_...` | 616e980a | Stricter | It runs on 50 nodes too |
| `nothing_follows_a_frame_that_was_given_up` | e39dd962 | Sound | The second write is of a fresh frame, and must still fail |
| The simulator's `judge.rs`, `needs.rs` and `world.rs` | d7b98c52, 722e4c79, 5d5de3f0 | Sound | Only a job that scaffolds given contigs takes the judge's new branch, and its files are compared byte by byte. The refusal has one more noun, and a tally allows for a job without rounds |
| The simulator's generators and network | 1b2a90c5, e39dd962, d7b98c52 | Sound | Old kinds of run draw in the same order, and only new scenarios stall a connection |
| Three scripts of depths beside a contaminant became tests in `guesses.rs` | 3b03704f | Stricter | The samples are alike, and the bounds are 5%, 8% and equality, for 50%, 15% and 40% |
| The script of the median insert became a test in `figures.rs` | fedd8ae1 | Sound | It keeps the 1%, on four smaller samples for three |
| The commits on depths, real reads and tandem arrays | 3b03704f, 50e84083, a0b4cb8c and others | Sound | No expected value or floor of an existing test changed. Unit tests get the new fields at values that keep the old rules |
| `deep_organelles_are_one_circle_each_...` (new) has 4 Mb, for 2 | 646301dc | Stricter | The organelles keep their share of the reads, so they are twice as deep |
| `upgrade.rs`; both `tables.rs` and the test of merging | 0838f650, 34a2b893 | Stricter | They cover a third release, and compare `kmers.sums` too |
| Nine mutants | 03558b28, db769b61, acb0228b, f1ae8c4d | Sound | Each plants the same kind of defect in moved code, and names the same failure. `skipped-batch` skips one batch in all, for one on each node, which is harder to catch |
| The harnesses of `pairs`, `graph` and `restored` | bd1bb539, 8d849ae6, acb0228b and others | Sound | They follow new types, with the same assertions. That of `pairs` now chains the two joins itself, so the program's chaining is left to the tests of whole jobs |

## What was done about the objections

The Hi-C jobs have 2,200 pairs again, and time in proportion. The seven seeds must now pass. One pinned seed must guess a wrong k. The grants have their unit test back, and the shuffled lane has its script, with distinct reads.

The whole CI then showed three more changes to be needed.

| Change | Why |
|---|---|
| Three tests of damaged spills get 64M for 56M, and that of a sort in passes 136M for 120M on two nodes | The least memory has grown by 8M for each node, so they were refused. Their pools are as they were |
| `spills_that_stall_on_all_nodes_cost_no_epoch` stalls the spills of the graph, with all errors kept, instead of those of the scatter | Its fault holds only the threads that read links. Workers now spill most super-k-mers first. In three of six runs no spill had stalled after 45 s, and in two a node was left out, probably the only one that had stalled. In the new form, three or four of the four nodes stalled in each of eight runs |

A second independent check, also by reading, accepted the figures of memory, the seeds and the script. At its request the Hi-C jobs' time follows all of their pairs, the stalled spills must reach three nodes, and the grants' test has one more assertion.
Three of its objections stand. The longer time holds on every network, and not only on the narrowest. The new form of the stalled spills has not been seen to fail with the old bug put back. No test stalls the scatter's spills, or needs `Pool::is_writing`.

Two tests have since been added for the last of those. One stalls all spills of the scatter, and one those of a single node's program while the links of the others stall. Neither they nor the earlier one have been seen to fail with a bug put back.

## The changes from `7f85ab41` to `8ab4b1af`

An independent checker, a model, read every changed test, and accepted all but six. Each of those was then mended. The mendings were not checked again.

| Objection | What was done |
|---|---|
| The least slice of a FASTA was raised after two fault tests failed, so none of them read in slices | A new test loses a reader and the leader while slices are read. The simulator still has no sliced FASTA |
| A test of joining by long reads had come to assemble them alone | It forces the k-mers, and asserts joins |
| Two more lay near that switch | They assert which way was taken |
| Seed 58 of the rare steps was left out after it failed | The blame was mended, and the seed is back |
| The rig let every unknown address escape its cuts | Only tasks of `srun` do |
| The test of lending had lost its drawn threads | They are drawn again |

One case of the test of secrets in URLs has since changed on purpose, and was not checked: a doubtful comma beside a secret is now refused.

`a_cut_ends_the_team_without_a_time_out…` failed once, with both members succeeding. By reading, its cut had come while no frame was on its way, so none was gone. It now stalls the connection before the cut. An independent checker accepted that by reading, and noted that it relies on a sleep.

`a_sick_host_costs_at_most_twice_the_time_and_ten_seconds` now waits for each half of its batches, since [one wait could not last as long as its own limit](bugs/rare-seeds-of-the-simulator-still-fail.md#seed-81000057). That has not been checked independently.

## A second check, of the changes from `7ac1799a` to `605b3da7`

A model that had written none of them read every change to an existing test. It found none that was undeclared, and accepted all but four.

| Commit | Objection | What was done |
|---|---|---|
| `8e3a8426` | Nodes of one thread send no waves, so the simulator lost them in nearly all scripted scenarios and in a third of its seeds, and nothing showed that any were left | `faults_among_the_waves_keep_every_promise` aims 150 seeds at them, and counts them. The scripted scenarios still have none, though the checker asked for that too |
| `47f793c6` | The cheaper checksum misses a wrong base at a contig's end once in 65,536 times, where the old one missed it once in 2^64 | Reverted, at a cost of 6% to 8% of counting |
| `af624c57` | The test of passes would pass if the limit of bytes were ignored | It counts the passes again |
| `704f9772` | The deleted script of heterozygous arrays had a harder sample than the test that replaced it | Its sample is tested again |

It accepted `15a14032`, which passes runs that used to fail: the wait of 60 s was the general guard against hangs, and was shorter than the test's own limit, which stays.

Two scripts of open bugs in memory came to pass, since a full node now gives back the pages of its code, about 12 MB. The bugs are not mended, so the scripts have larger genomes. Both pass with their triggers left out, which a checker asked to see.
`a_node_is_lost_with_its_disk::in_link` failed once linking had a single step, because the record named the phase of the foremost member. It now names that of the lost node, and the test is unchanged.

`long_slices_give_the_same_batches_…` failed once under load, because a file with odd names was read whole. The test was wrong: it demanded that such a name meets markers, but the bounds of slices follow the nodes' measured paces.
With forced paces, 8 of 12 settings gave that outcome, each with exactly the batches of one reader. A lone node with six threads, whose pace is always 1, must now give up. Three nodes must either give up or save exactly those batches. A third model has accepted that.
