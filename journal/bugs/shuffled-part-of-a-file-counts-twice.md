# A shuffled part of a file counted twice

**Found by.** The developer of the readers, a model.

**How it showed.** One peer named 10,000 reads, and another a random half of them in another order. The job counted 15,000, with exit 0.

**Cause.** Repeats were found by the sums of whole sources, and by their first reads in a row.

**Fix.** 256 reads of each source are counted in those of other hosts. If one has them all, and at least 64 of them only once, the job is refused. [Deep lanes of a small genome](../knowing-a-source-by-its-reads.md#parts) pass.

**Test.** `a_shuffled_part_of_another_hosts_file_is_refused_and_another_deep_lane_is_not`.

**Cost.** One more pass over the saved batches, if hosts of `--peers` name different files or have pipes.

## In one command

**How it showed.** One command named both files. They counted without a word, though a copy draws a warning.

**Fix.** The files of one host are compared too, and a part draws that warning.

Both still count, as the manual says of all files that one command names. A user who means that and one whose pattern has caught a subsample give the same command.

| Other option | Why not |
|---|---|
| Refuse the job | `4d8eec97` documents that copies count, and that raw files beside trimmed ones only draw a warning. A file that was only filtered is a part of its raw one |
| Leave the part out | It would change the results of that documented use, and a sample of 256 reads does not show that no other read is lost |

**Test.** `a_part_of_a_file_that_the_same_command_names_draws_a_warning_and_another_lane_does_not`, which fails without the fix.

**Cost.** Every job of several lanes reads its saved batches once more, and hashes the first word of each read.
