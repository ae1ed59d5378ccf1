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
