# Other reads with the same size and time passed for the file that had been read (open in part)

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Kept state gave the last sample's contigs, even under `--force`, and `thresh check` passed
(`inputs/other-reads-of-the-same-size-and-time-are-not-read`, and the first half of
`files/edit-that-keeps-size-and-time-is-not-seen`). Two files of mates that exchanged their names counted some reads
twice (`inputs/exchanged-mate-files-count-reads-twice`). A file that was replaced during the run gave half of each
sample (`files/file-exchanged-during-the-run-gives-a-mixture`).

**Cause.** A file was known by its size and its time of modification, which any program can keep, and a pair by the sums
of those. While they were equal, not even the ends were looked at.

**Fix.** Each file has a stamp, a digest of its inode, size, time of modification and time of change. A command always
looks at the ends. Each saved batch notes the stamp of the files that it came from, and a file with any other stamp is
read through and compared before more is read from it. A reader looks at the stamps after every batch. The receipt
records each source's checksum, so `thresh check` reads a file through if its stamp is new.

**Test.** `other_reads_of_the_same_size_and_time_are_noticed`,
`files_of_mates_that_have_exchanged_their_names_are_noticed` and
`a_file_that_is_exchanged_while_it_is_read_is_not_mixed_with_its_former_self`. Without the fix, each job exited with 0.
`a_copy_with_the_same_reads_resumes_and_passes_the_check` guards sound input.
`a_file_that_is_moved_while_it_is_read_and_then_written_to_is_read_no_further` never paused while a missing path counted
as no change. `a_copy_beside_a_pipe_is_no_reason_for_force_to_start_afresh` keeps a new stamp from costing saved reads.

**Cost.** A file that is moved or removed while it is being read pauses the job, even if it is open.
A file that is restored by `cp -p`, renamed, linked or given other permissions is read once more, and during
the reading that costs an epoch. Under `--force` the job starts afresh, as after `touch`, unless that would lose reads.
A saved batch has 8 more bytes.

**Changed tests.** Three tests in `faults/slices.rs` relied on a change that went unseen.
`slices_that_are_saved_are_not_read_again` and `a_file_that_is_damaged_after_some_of_it_was_saved_ends_the_job_at_once`
overwrote a file and restored its time. The rig now damages the same bytes as they are read.
`a_file_that_no_node_can_read_any_more_pauses_the_job_without_epoch_after_epoch` now removes the permissions while the
nodes are held at the start of the next epoch. All their assertions are as they were. The simulator gives every file one
stamp, so that a seed still replays exactly.

`a_job_that_has_lost_most_voters_and_most_of_its_team_goes_on_once_they_are_replaced` ran one random seed, which with the
longer messages no longer loses most of its team. A script of that name now makes that loss in six seeds, and the old
seed is still run among the others.

**Independent check.** The reviewers' four cases hold, and the code was read for a way round the stamps. None was found
but filesystems that keep the time of change. The changed tests are as strict as before. The two that damage a file
damage the same bytes, and the second shows that the rig's damage reaches the slices. The third keeps its count of
epochs, though it no longer takes the permissions away in mid-read. The simulator's files had one fixed time before, and
never change. The script that replaces the seed makes the same loss in six seeds, and demands the whole team and the
result.

**Edits that keep the time of change.** There are three kinds, of which two can be recognised.

| Where | Rule | Test | Cost |
|---|---|---|---|
| Times in whole seconds, as on Lustre, and two writes in one tick | Nothing is read before the tick is over | `an_edit_just_after_a_job_is_seen_on_a_filesystem_with_coarse_times` | Up to 2 s, for a file that has just been written |
| FAT, and FUSE such as sshfs, which give the time of modification for both | Such a file always counts as touched | `an_edit_is_seen_on_a_filesystem_without_a_time_of_change` | Each resume and `check` reads it through, and `--force` starts afresh |
| A second write to a page that a program has mapped | None | [The script](../../tests/known/hosts/edit-through-a-mapping-is-not-seen.py) is expected to fail | |

**What no fix can do.** In the third case, all that the system says of the file is as if nobody had written. The edited file must be read again, and the unchanged one must not, since kept reads are promised to spare that.

An assembly on such a filesystem gets a digest when it is evaluated, and `check` compares that: `an_edit_of_an_evaluated_assembly_is_seen_without_a_time_of_change`.
