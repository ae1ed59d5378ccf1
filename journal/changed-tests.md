# Changes to existing tests since 4d8eec97

An independent checker, a model that wrote none of them, judged these changes up to 5254e779. It only read: no test was run, and no edit below was compiled.
No must-pass seed was dropped, and no time limit or seed of a fault test was changed. The rows say where a workload or a condition was. Cases that were only added are left out.

| Test | Change | Verdict | Reason |
|---|---|---|---|
| Simulator: `Replacement`, `Relocation` | Each moved node gets `--gone` for its rank, for good | Was too loose, and has been narrowed | It eases the workload of all such seeds, so none tests P46 unaided. The new rule needs the word only if half of a team is blank, under a stream or `--serve`. Edit: in `cluster.rs`, give it only `if (workload.streams().count() > 0 \|\| workload.spec.serve) && judge.may_have_forgotten()` |
| Simulator: `is_beyond_cut` | A sound node may fail if only cut-off nodes have succeeded | Was too loose, and has been narrowed | P43 lets a few finish, so the old judge was wrong. But this excuses any reason in any job, even a majority that can read all files (P19, P43). Edit: also demand `!spec.serve`, a reason that begins with `Failed`, and an input that is a stream or is named by one of `few` |
| Simulator: `may_go_on_alone` | "A team has had all reads" became "a client has begun to close each stream" | Was too loose, and has been narrowed | P43 goes by the closing, so the old rule was wrong. But the judge notes a closing before it is sent, and so excuses a leader whose stream is open. Edit: add `&& status.open_streams.is_empty()` |
| `no_batch_is_saved_from_the_first_orphan_on` | A last orphan may be refused | Was too loose; the edit is made | The refusal is right, but is not demanded, and the saved batches of a third of the seeds are compared with nothing. Edit: keep the batches that one reader delivers before its error, compare them for all seeds, and demand "cut short" exactly if `first == 1198` |
| `tasks::start_step` | Gives each host a `--state-dir` | Was slightly loose; the edit is made | It keeps local disks for streams and kept reads, whose default has moved. That of files has not. Edit: `a_job_of_files_resumes_on_more_fewer_or_other_hosts` spawns `sandbox.tasks(..)` without the option |
| `made_up::Sample::sequences` | Folds case | Was slightly loose; the edit is made | Older tests no longer see lower case in contigs of short reads. Edit: fold only if `long.fa` exists |
| Scheduling of `sick_hosts` | Eight places of the pool each, and after all other checks | Was too wide; the edit is made | It takes load from fault tests after they failed. That is fair for the six that compare speeds, whose limits are unchanged and whose failure still fails CI. The two of full disks compare none. Edit: add `not test(full_disk)` to both filters. The cause rests on a load of 14 or more for each core, while the failure was seen at 4 to 9 and did not recur at 10, so the entry should count as open. CI no longer runs those six under load |
| Simulator: `may_delete_reads`, `Disk` | Counts against `--copies`; deleting batches or manifests panics; a deleted file cannot be synced | Stricter | The old check passed if no host had results |
| Simulator: `expect_failure` | Fails if the seed passes, but for 11 races | Stricter | Any seed could pass before. The list is older than the excuses above |
| Simulator: workloads, schedules, clients | `Cleaner`, `Run::Copies`, `first_closing`, a check of copies | Sound | The generators draw for old seeds what they did |
| `replacements_at_new_addresses_end_a_want_of_leader`, `..._end_a_pause` | Demand a pause, give `--gone`, then demand what they did | Sound | They pinned `replacing-most-of-a-cut-off-team-splits-the-job`. The 15 s stay. It narrows P46 |
| `the_reads_that_only_a_left_out_host_named_are_not_in_the_result` | A refusal first, then `--force` | Sound | It pinned `resume-without-a-lost-peer-drops-its-saved-reads` |
| Five tests of kept reads in `safety`, `clearing`, `upgrade` and `tasks` | The state must stay | Sound | In each, the source is gone or a pipe, so they pinned the deletion of an only copy (P28). It narrows P31 |
| `the_next_job_deletes_what_a_success_was_killed_while_deleting` | The file goes after the kill | Sound | The last command meets the same state, and must do the same |
| Three tests that turn `Kept` into `Sealed` | Use `edit_record` | Sound | The record has a checksum. Same assertions |
| `faults/slurm.rs` | Paths follow the state to OUT; three `rm` are gone | Sound | Same kills and wipes, and `succeeds` demands that the state is gone. Shifted hosts with local disks are now tested only without real Slurm |
| `upgrade.rs`, `make-fixture` | Eight tests run for both releases; new cases | Stricter | The archive of 4f0f696 is unchanged |
| `pinned_manifest.json` | Six new fields at their defaults | Sound | A unit test opens it without three, and the archive of 4d8eec97 has none of the six |
| `runs_that_were_merged_with_the_same_names_are_refused` | Deleted | Sound | It pinned the refusal of repeated names. `whatever_samtools_writes_is_read` demands their exact pairs |
| `orphans_between_interleaved_pairs_...` | An only orphan at the end must be refused | Sound | It pinned `interleaved-file-cut-between-mates-is-assembled` |
| Generators in `texts.rs` and `evaluate.rs` | A last FASTA header keeps its line end | Sound | They pinned `fasta-cut-in-mid-line-is-assembled`. Other last lines still lack it |
| `mates_that_a_count_has_kept_singly_...` | `count` gets `--single` | Sound | `count` now pairs by default. Same refusal |
| `a_circle_is_closed_through_a_repeat_...` | Exactly k-1 bases more | Sound | The old length contradicted P94 |
| `tables.rs`, `report.rs` | `sample_0`; an escaped name | Sound | They pinned the space that kmersGWAS cannot read, and the markup |
| `scripts/test-snakemake` | Four lists of jobs are shorter | Sound | Lists are still exact, exit codes are the same, and two messages are checked too |
| Seeded tests of both sheets | More notes and headings | Sound | Seeds draw other sheets, from a wider set, with the same assertions |
| `any_team_gives_the_contigs_of_the_reference` | Compares the saved passes too | Stricter | Only assertions are added |
| `tests/known/run`, `THRESH_SKIP_NOTHING` | A pass, a crash or a skip fails; 600 s for 300 | Stricter | Running out of time failed nothing before |
| Two scripts of `tests/known/histories` | Deleted | Sound | Tests that must pass replace them. That of the last survivor runs only in the simulator |
| `tests/mutants/pairs/run` | The sample has long reads | Sound | Each old mutant must still be caught. It is run by hand |
| `sequences`, `neighbours`, `swap`, `calls.c`, `peer_addresses` | Moved, renamed, or given switches that are off | Sound | Same seeds and assertions, and the same calls are counted |
| Unit tests in `tls`, `rendezvous`, `peer_list`, `poll`, `assign`, `check`, `saved`, `machine`, `cram`, `decide` and the coordinator; the fuzzer | Follow new types and places | Sound | Same assertions |
| `two_commands.rs` (new since 4d8eec97) | A repeated evaluation under `--peers` may be refused | Sound | `--help` of 4d8eec97 says so already |
| `a_publisher_that_wakes_while_...`, `a_node_with_a_full_disk_still_refuses_...` (both new) | Rewritten to fail without their fixes | Sound | The first now pauses the swap at each call, in place of the removal. The second checks that its fault took effect |
| `merged_mates_are_no_long_reads_and_hide_none` (new) | Its merged reads have only ACGT | Sound | Other letters would break them into short runs. Same assertions |
| `tests/checkers` | Copied into the project | Sound | Both `judge.py` have the syntax trees of their originals, and `disk.c` the bytes. The rest differs in imports, rewrites with the same meaning, and a new `self-test` |

## Later changes

An independent checker, a model that wrote none of them, judged these changes at 89afee3f. It only read: no test was run, and no edit below was compiled.

| Test | Change | Verdict | Reason |
|---|---|---|---|
| Simulator: `RACES` | Six more seeds may pass or fail | **Looser** | They pinned open bugs and now pass, so they had to change. But a seed replays exactly, and these could now get their old failure back unseen. That only timing made them pass is not shown: e426724a mended two other seeds of the scenario of 21000178, with the same symptom. Edit: take the six out of `RACES` and the expected failures, and give them to `campaign::run_all`. Their bugs stay open until traced |
| `stale-folder-lets-a-requeued-job-take-other-reads.sh` | Waits for a second "tasks keep their state in"; `LOCAL=1` gives each host a `--state-dir` | **As strict only with `LOCAL=1`** | The wait follows the state's move to OUT, and the faults, limits and verdicts are the same. But by default no folder is out of reach any more, so the trigger is missing (P3, P5). Edit: make local disks the default, and the file executable. Like the original, it takes any failure of `submit` for a pass, so it should be seen to show the bug on 4d8eec97, and to hold with `CONTROL=1` |
| `two_commands.rs` | A repeated, kept evaluation under `--peers` may exit with 1 | **Slightly loose** | The old judge was wrong: `--help` of 4d8eec97 has this refusal. But any reason for exit 1 is excused. Edit: excuse it only if a log says "which is not replaced under --peers". The checks of saved batches and results are unchanged |
| `a_stream_that_is_closed_while_other_reads_stand_in_...` | Closes in a thread, which must not end before the true batch is back | Stricter | It pinned `submit-succeeds-though-its-batches-have-been-lost`. Same faults, pause and result, and the closing must still succeed |
| `a_node_that_slept_through_the_end_of_its_job_...` | Awaits "have not joined" in either log | Sound | Either node may found the group, and the leader says why it pauses (P50). Only a wait of the set-up differs |
| `damaged_input.rs` | `evaluate` gets a copy of `genome.fa` as its assembly | Sound | It gave one file as assembly and as reads, a bug that was found later and is now refused. Same reads, cases and assertions |
| `the_errors_among_the_solid_k_mers_...` | Gets `--single` | Sound | Its files are named as mates but have 1,568 and 1,508 reads, so it pinned the kind of `count-accepts-a-cut-or-foreign-file-of-mates`. Same reads, twin and limits |
| `check_judges_an_evaluation_by_...` | The message names both mates | Sound | `evaluate` now takes them as one lane, whose message 4d8eec97 had already. The changed file must still be named |
| `scripts/test-snakemake` | Lints `tests/known` too | Stricter | Only a path is added |
| Simulator: `Replacement`, `Relocation` | `--gone` only under a stream or `--serve`, and if `may_have_forgotten` | Sound | It is the edit that was asked for |
| Simulator: `is_beyond_cut` | Demands no `--serve`, a reason that begins with `Failed`, and a stream or a file of the few | Sound | It has all three conditions that were asked for, and keeps the old ones |
| Simulator: `may_go_on_alone` | Demands that the leader has no open stream | Sound | It is the edit that was asked for |

The edits of `RACES` and `two_commands.rs` are made. The script with `LOCAL=1` shows its bug on `4d8eec97`, and holds on `b2dda366`, also without its trigger.
Nobody has checked the later change of [the test of a grown file](bugs/job-that-has-seen-its-file-grow-succeeds-with-half-of-it.md).

## From `e84266a0` to `fa86ed8d`

A model that wrote none of the changes read each change of an existing test since `e84266a0`. It built and ran nothing, so what is said to pass or fail is the authors' word.

| Test | Change | Verdict |
|---|---|---|
| The three `nodes_that_were_..._do_not_run_the_job_again` | They watch until the nodes end, with a pause limit of 60 s for 100 | The old ones stopped before survivors may go on, so they were wrong. The new ones first took any exit. On objection, they got the old demands back, and are now stricter |
| `a_sick_host_costs_at_most_twice_the_time_and_ten_seconds`, `a_host_that_falls_sick_during_the_assembly_is_left_out_once` | One connection may be renewed first, if the sick host is left out within 4 s | For a lossy host, they forbade what an older unit test demands. The limits on time stay, and no sound host may be named. On objection, the excuse was taken back for slow disks and thin links. Accepted |
| The checker of histories: pipes | After wild faults, its user gives a pipe again | Right where both copies are lost. It first did so after any wild faults. On objection, it needs harm to the disks of two hosts. Accepted |
| The checker of histories: `--gone` | Its user gives it for hosts that were really replaced | Accepted. The manual now asks for it, and it waives no other demand |
| The checker of histories: racks | No excuse for one rack. In a mild schedule, the only host of a second rack comes back | Accepted. The excuse hid a breach of P1. Stricter on safety; the lost availability is a stated cost |
| The simulator's demand for progress | A starting node's reads of a sick disk count as progress | The old judge contradicted the manual. **Objection:** the excuse has no bound. A node that is started over and over keeps the job from being called stuck, even if the job does not wait for it |
| The simulator's expected failures | 31100260 may pass. Seven seeds must now pass, and 51017370 must fail | The seven are stricter. On objection, 31100029 and 52001564 must fail, so that their open bugs are shown. **Objection:** 52007292 is open and has no test |
| The simulator's count of copies | Only synced ones count, by nodes, hosts and racks, also beside rot. No node may destroy a last copy | Stricter. The old seeds draw the same faults |
| The simulated user | Gives `--gone` for a moved node also if half of all nodes are harmed | Accepted. The old count missed members that had not begun. The word is always true, and the excuses for lost reads are unchanged |
| The rig's `DiskFault::Unusable` | Reads of manifests fail too | Right for the tests of an unreadable folder, which relied on a bug. **Objection:** two sound tests that an old folder does not revive a job got the other fault too. Neither now meets a folder that can be read but not synced |
| `clients_go_on_without_a_host_that_has_a_rack_to_itself` | Two tests replace it | Accepted. It demanded a breach of P1. All its other demands stay |
| `stuck_nodes_that_hold_both_copies_of_a_streamed_batch_fail_the_job` | The same faults must now end in success | Accepted. It pinned a needless failure. Another test still demands that a stuck job gives up |
| `a_file_that_grows_while_a_stream_is_awaited_is_read_again` | The job's end counts as an answer to the closing | Accepted. It demanded an answer from a job that rightly ends. The refusal and the resume without a client are still demanded |
| `a_swap_is_undone_though_its_killed_writer_...`, `cold_files_give_the_same_contigs` | They show that they met their case | Stricter |
| The tests of Slurm | They remove the backup of a dead or drained host, and "all wiped" wipes the backups too | Accepted. No task is left there to clear it. All other hosts must still be clean |
| `the_folder_of_a_node_that_missed_the_end_does_not_revive_the_job`, and the checker of jobs | A mark may have one byte | Accepted. It follows the format, and no other file may stay |
| `two_commands.rs` | A second test with streams and options | As strict. The old seeds draw the same cases, and each new excuse needs a stream |
| `a_pipe_that_brings_nothing_is_refused_beside_other_reads` | An empty gzip pipe must be refused | Accepted. It pinned a bug, since a failed writer gives those bytes |
| The tests of an interrupted command whose file is gone | Changed with a fix, and changed back | As before, with their expected failure |
| `both_alleles_are_kept_...`, the autotetraploid's tests | 98% for 94%. The expected failure must pass, with more seeds | Stricter |
| `two_subgenomes_stay_apart_if_their_own_alleles_are_few...` | Its crowded case became an expected failure, with one seed of three | Accepted. The test is newer than `e84266a0` and was right. Its fix was undone, and the bug is recorded as open |
| `test_a_table_that_gets_another_threshold_is_merged_again` | Its forged file has no checksum | Accepted. An earlier build's has none. The assertions stay |
| The pinned manifest | One new field | Accepted. The form without it is still opened |
| CI | The tests of sick hosts run among all others | Stricter |
| Helpers and tables of cases in the tests of damaged input, changed files, links, meetings, sheets, the store and the mutants | Split, or given more cases | As strict |
| The known scripts of the variety, the tetraploid, the plasmid, the shuffled part, the stale mount, cut input, hung input, thin noisy reads, old tables, containers and renamed files | They show what is left of their bugs | Accepted. They are narrower cases of bugs that stay listed as open |
| The known script of a forced stream job | Deleted while it still failed | Accepted. It made a state that no kill leaves, and the new test is as strict. On objection, its journal entry says so |
| The known script of a forged result | Deleted | Accepted. `check` refuses every result on such a mount, which is a stated cost |
| The other deleted known scripts | Their bugs are mended | Accepted. Those of steady losses and of a lost rack were races, and have only simulated successors |
| The known script of a host lost before the first team | Narrowed with a fix, and restored when that was undone | As before |
| The finder's `late-rack` | Demands every batch in each rack | Stricter. It first counted files in OUT too, which is in no rack; that was taken out on objection |
| The finder's `replacement-after-sigterm` | 80 s for each step, not for all | Accepted, though it allows more time. That limit was no promise, and only ended the script without a verdict. Faults, load and verdict are the same |

Seed 52007292 has since got its expected failure.
The two scenarios of sick hosts [have their strict form back](bugs/lossy-hosts-connection-is-renewed-in-vain.md).

## From `fa86ed8d` to `175c367f`

An independent checker, a model that wrote none of the changes, read each change of an existing test up to `175c367f`. It built nothing.
It ran the scripts that are said below to pass or fail on a build of `63f876ec`. All else that is said to pass is the authors' word.

Two earlier objections still stand. The simulator's excuse for a starting node with a sick disk has no bound.
The two tests that an old folder does not revive a job still meet no folder that can be read but not synced, as `DiskFault::OnlyReadable` would give them.

| Test | Change | Verdict |
|---|---|---|
| The simulator's `RACES` | 61104659 and 43044360 are added | **Objection:** 61104659 may now pass or fail unseen, and no reason is recorded. A seed replays exactly, so one of the two must be demanded. 43044360 must pass, so its entry is idle |
| The simulator's expected failures | 43044360, 52001564 and 61031236 must pass, with no known fix. 52007292, 61034575 and 61102144 must fail | Accepted, as their causes stay listed as open. Those of 52001564 and 61031236 have no failing test |
| Seed 51017370 | Its failure may name any node | Accepted. It must still fail, and for a batch that is not saved in time |
| The simulator's count of copies | A batch that was on no disk gets 3 s for its copies | Accepted, though six failing seeds pass by it. The old judge looked between two syncs of a batch that was being sent again. The excuse is bounded, and needs a batch that had no copy in a job at rest. The seventh seed, 61101062, got a fix and two scenarios |
| The two scenarios of sick hosts | No connection may be renewed first | Stricter |
| `a_compressed_pipe_that_is_too_long_to_keep_...` | It is submitted with `--no-close`, and then again with a closing | **Objection:** the closing client now only repeats saved batches. The usual case, in which one client saves and closes, has lost its test. Each option needs a fresh job |
| `two_commands.rs` | A client that is refused for other reads is not started again | Accepted. The old test kept the job from its pause limit. Exit 75 is allowed in the same cases as before, and the three seeds that hung are pinned |
| `a_long_window_in_a_later_frame_of_zstd_...` | Demands success within the least memory, for a refusal | Stricter. The refusal is still demanded of a pipe |
| `a_reference_that_nothing_verifies_...` | Expects other advice | Accepted. It pinned advice that ruined the file |
| `three_units_that_are_too_short_for_anchors_...` | Its successor allows no wrong array of 80, for 9 of 40 | Stricter. A new case at 20x failed, and is an expected failure of a listed bug |
| `noisy_reads_of_a_few_kilobases_...` | Beside four times as much foreign sequence at 1x, it demands the threshold 2 and a warning, for 3 or more and none | Accepted. Those are the reads of a plastid beside a thin nucleus too, and the cost is stated. The old demand stays for foreign sequence that is there only once |
| `low_qualities_tell_thin_noisy_reads_...` | Noisy reads with high scores get the threshold 2, for 1 | Stricter. They stood in for a polyploid, and a true one now has the old demand |
| The known script of a shuffled part | Deleted, with its known issue | **Objection:** it still fails, with 15,000 reads for 10,000. Its successor asks only for a warning. The bug needs a fix, its expected failure, or a place among what is not promised |
| The known script of a stale mount | Deleted | Its case has a test that must pass. **Objection:** the bug is open in part, and has no expected failure any more |
| The known script of an assembly among the reads | Deleted | Its case has a test that must pass. **Objection:** an assembly in even pieces still passes for reads, with neither a known issue nor an expected failure |
| The known script of thin noisy reads | 3x for 10x, and a limit of 150,000 k-mers for 200,000 | Accepted. The old one passes. The new one fails, and passes without its trigger. **Objection:** the other half of its known issue, a fragmented assembly that passes for reads, has no expected failure |
| The known scripts of a thin nucleus and of short units | Deleted | Accepted. Both pass, and tests that must pass replace them |
| The known scripts of an old table's threshold and of new host names | Deleted | Accepted. Tests that must pass have their cases |
| The known script of a container | It writes behind the link, and no longer reads there | Accepted. The old one still fails, since the link is followed. But the results are now as closed as the reads, which a test demands |
| The known scripts of renamed reads and of one name for two samples | A pipe for a file; two hosts for three | Accepted. They show what is left of listed bugs. The old one of renamed reads passes |
| The pinned manifest, two mutants and the unit tests of peers, decisions and spelling | Follow new fields and moved code | As strict |
| `calls.c`, the harnesses, the skipping of tests, and the tests of plans, signals and the example script | Moved, shared, or given more cases | As strict |

## From `175c367f` to `60bc5e11`

An independent checker, a model that wrote none of the changes, read each change of an existing test up to `60bc5e11`. It built nothing.
It ran the scripts that are said below to pass or fail on a build of `58f74d59`. All else that is said to pass is the authors' word.

| Earlier objection | Now |
|---|---|
| The excuse for a starting node with a sick disk has no bound | Met. It covers the reads of one check after each fault |
| No test has an old folder that can be read but not synced | Met in one of the two tests, which runs with both faults |
| A shuffled part counts twice | Met. It is refused, and a test demands that. A shuffled common lane has a script that fails |
| A stale mount, an assembly in even pieces and a fragmented assembly have no expected failures | Met. Each has a script that fails, and passes without its trigger |
| 61104659 may pass or fail unseen, and 43044360 is idle in `RACES` | **Stands** |
| No fresh job has one client save and close a pipe that is too long to keep | **Stands** |

| Test | Change | Verdict |
|---|---|---|
| The simulator's `RACES` | 27, 80 and 51017370 are added | **Objection:** 27 and 80 were there from the start, so the expected failure of the hand-over on a thin link need not fail. 51017370 had to fail, now passes by timing, and is held to neither |
| Seed 27048289 | It had to pass, and must now fail | **Objection:** a change of the store made it fail, and no fix was tried. It now shows a listed bug, the wait for a crawling disk, and no longer guards its own |
| Seeds 41031448 and 52007292, the job that was drawn anew, and the array at 20x | They had to fail, and must now pass | Stricter |
| `hosts_that_have_handed_over_take_no_more_batches` | Two of three hosts leave, for five of six in three racks | The new one is sharper: it fails in 15 of 16 seeds without the fix. **Objection:** the old case was a tester's, and is dropped. It should stay beside the new one |
| The two scenarios of a replaced second side | Ten times the reads in larger batches, and disks that take 40 ms for 200 | Accepted. The demands stay, and they fail in 5 and 12 of 12 seeds without their fix |
| Damage in the fault tests, and `DiskFault::BadSectors` | It spans two sectors | Accepted. Parity would mend one, so this keeps the old effect. New tests have the single sector |
| The simulator's disks | They have no parity | As strict. Their rot is as final as before, but no seed tests the parity |
| `damage` in `tests/checkers/jobs` | Unchanged | **Objection:** parity now mends its six bytes, so a damaged disk there hardly ever loses a batch. It must hit two sectors |
| The pinned segment and manifest | New flags, parity and fields | As strict. The old bytes are still compared, and still opened |
| The known scripts of a rotten copy and of a bad header | Two sectors for one | Accepted. The old ones pass. The new ones fail, and pass without their triggers |
| The known scripts of spares with the same names, of two leaving hosts and of filled gaps | Deleted | Accepted. All three pass, and tests that must pass replace them. Those of the leaving hosts are only simulated |
| The known script of an evaluation's survivors | Deleted | Its author saw it pass, with 74M of 77M. **Objection:** its successors test the two causes, but lose no host. No test holds the survivors to their memory |
| The known script of thin noisy reads | The default k for 21, and a refused table counts as a fix | Accepted. Both forms fail |
| `a_deep_plastid_does_not_set_...` | Beside a plastid at 300x, a nucleus of 200 kb for 100 kb | Eased, and accepted. The old case demanded that a trace of a contaminant lowers the threshold, a regression since `4d8eec97`. What it loses is a known issue with a script |
| `an_assembly_among_the_reads_is_refused_...` | Its successor lacks an assembly that is named before `--assembly` | Eased, and accepted. That case contradicted an older test and `4d8eec97`. Both other refusals stay, and six cases are added |
| The test of a part of a file, and that of what may be contigs or reads | They demand a refusal | Stricter |
| `single_reads_may_stand_beside_pairs_...`, `a_long_window_in_a_later_frame_...`, `every_job_takes_whole_files_...` | Two get `--allow-overlaps`, and the third splits a command | Accepted. Their inputs shared reads by the way. The assertions stay, and the changelog names the new refusal |
| The test of a lost OUT and scratch space | Each host has its own mount for scratch, and the backup may be named there too | Accepted. The same folders are lost, and the contigs must be the same. Two cases are added |
| The unit tests of the last team, piles and decoders, and the tests of succession, groups, links and the workflow | Follow new fields, or have more cases | As strict |

## From `60bc5e11` to `e93919d6`

The same checker read these changes, and built nothing. It ran the script of clones on a build of `60bc5e11`.

Three objections stand: seed 27048289 no longer passes, five of six leaving hosts have no scenario, and no test holds an evaluation's survivors to their memory. The other four are met below.

| Test | Change | Verdict |
|---|---|---|
| The simulator's `RACES` | Five seeds are taken out. 51017370 and 61104659 must pass, with no known fix | Stricter. The cause of 51017370 stays open, and has no failing test |
| `a_leaving_host_on_a_full_link_...` | At least one of six seeds must fail. Seed 27 is not among them | Stricter. Both of the old seeds could pass |
| `a_compressed_pipe_that_is_too_long_to_keep_...` | Each option has a fresh job | Stricter |
| `damage` in `tests/checkers/jobs` | It hits two sectors | Accepted. Neither its author nor the checker has run it |
| `a_host_that_was_paused_does_not_succeed_...` | After a wait of 5 s, the folder may keep the record of the end | Accepted, though it had failed under load. A node that has missed the end keeps that record by design, so the old demand was wrong there. The refusal is still demanded, no read may stay, and a new test forces that history |
| `the_disk_of_a_plan_has_room_...` | Batches of 1M for 64K | Eased after parity made it fail, and accepted. `plan` has no `--batch-size`, and the default is 8M. With small batches, its figure can now be too low, which is a stated cost |
| `a_full_out_leaves_no_contigs_...` | One input for four, and a limit of 20,000 bytes for 12,000 | Accepted. The limit must lie between the saved reads, which parity has enlarged, and the report. The assertions stay |
| The known script of clones | Each host has its own OUT | Accepted. It fails, and passes without its trigger |
| `holders`, and the tests of a woken process and of private pipes | A faster search, and more cases | As strict |

## From `7bb1acde` to `20f6f470`

An independent checker, a model that wrote none of the changes, read each change of an existing test up to `20f6f470`. It built nothing.
It ran the known scripts that are said below to pass or fail on a build of `16a3fd3c`. All else that is said to pass is the authors' word.

The three earlier objections are met. Seed 27048289 must pass again, five of six leaving hosts have their old scenario, and a test holds an evaluation's survivors to their memory.

| Test | Change | Verdict |
|---|---|---|
| The seeds of a leaving host on a full link, and the stop beside a replaced first host | They had to fail, and must now pass, with more cases | Stricter |
| `every_node_may_be_replaced_at_a_new_address_in_turn` | For the first of two hosts, it demands a pause and gives `--gone` | Accepted. It pinned one side of a split. The 15 s stay, and the cost is a known issue |
| The simulated user | Gives `--gone` for a moved node on the first or larger of two hosts, also of its last team | Accepted, though seed 4069 passes by it. That seed demanded one side of a split, and two scenarios demand the pause. It is wider than the manual, since it gives the word after a closing too |
| `a_host_that_was_paused_does_not_succeed_...` | The record of the end may stay without a wait of 5 s | Accepted, though it had failed under load. The time did not tell who had sent the news. A scenario demands that a node which the leader has told keeps none, but that node has no differing copy |
| Four fault tests that hold a node | The node seems to compute meanwhile | Accepted, though one had failed under load. A long hold was a second fault, which other tests inject on purpose. Spots, limits and assertions stay |
| `a_job_goes_on_with_a_spare_that_has_stalled_...` (new) | It waits until the woken process may lead | Stricter. It had passed without its fix |
| `the_disk_of_a_plan_has_room_...` | It has batches of 64K again | Stricter |
| The tests of a copy on one host and in a pipe | They demand a refusal | Stricter |
| Nine tests whose inputs are copies | They get `--allow-overlaps` | Accepted. The assertions stay, and the changelog names the refusal |
| `every_job_takes_whole_files_...` | Its command with CRAM gets that option | As strict. It first took the CRAM alone, and got the other files back on objection |
| `a_later_record_that_cannot_fit_...` | The long record follows short ones | Accepted. A first one is now refused at the start, which a new test demands |
| `an_assembly_that_a_pattern_...` | Its HiFi reads are shuffled, and the old order must be refused | Accepted. Some assemblers write that order. On objection, the refusal of sorted reads is a stated cost |
| The unit tests of `shell.rs` (new) | Two scripts that end early need no longer be seen | Eased, and accepted. They were right, but their rule refused whole pipes and was undone. Both are known issues, whose script shows another case |
| `the_worst_of_deep_noisy_reads_...` (new) | Accurate reads replace its case of 40x with 2% errors | **Objection:** no reason is recorded, and the old case was sound. Three like inputs get the threshold 1 on `16a3fd3c`, and are rightly in doubt on `5ec7d61d`. Both cases should stay |
| The known scripts of a plasmid, of a diploid beside a contaminant and of a giant record | Narrower cases | Accepted. The old ones pass, and the new ones fail. The plasmid's new test has 60 kb, where the old script had 30 |
| The known script of deep long reads | A genome of one contig | Accepted. A test that must pass has the old genome |
| The known scripts of long reads in many files, of a repetitive assembly and of a spare on each side | Deleted | Accepted. Two pass, and in the third the first spare now saves nothing. Tests that must pass replace them |
| The known script of old disks | It pauses the nodes while it copies their disks | As strict |
| The known script of a stop on a replaced host (new) | It waits for a team of one | Stricter. It was a race, and must fail on objection |
| The known scripts of a restarted first host and of many queries (new) | They are races | **Objection:** they may pass or crash unseen, so two known issues have no test that must fail. A form of the first without fixed waits showed nothing in 20 runs |
| The tests of decoders, full disks, send buffers, succession and the store, the simulator's client, the pinned manifest and one mutant | Moved, shared, given more cases, or follow new fields | As strict |

Each line of the known issues has an expected failure. Those of a rotten copy and of a lost host's differing copy are races too.

| Known issue that was removed | Verdict |
|---|---|
| A spare on each side, paused nodes that assemble again, a node that outlasts its job, and the cuts with kept haplotypes | Mended, each with a test |
| Nanopore reads in many files, a whole copy, and thin HiFi reads | Mended, each with a test. What is left of the last two is listed |
| A leaving host on a thin link | Mended. Only the seeds that chose the fix had been run. On objection 600 fresh ones were, and none fails |
| A replaced first host that answers after a stop | Mended in part, and the rest is listed |
| 160 queries at once | Not mended. Its case had not been run to the end. On objection it was, took 57M of 55M, and is listed again |

After that check, the replaced case of `the_worst_of_deep_noisy_reads_do_not_pass_for_genes` was put back beside its successor.
