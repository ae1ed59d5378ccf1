# A shuffled part of a file counted twice

**Found by.** The developer of the readers, a model.

**How it showed.** One peer named 10,000 reads, and another a random half of them in another order. The job counted 15,000, with exit 0.

**Cause.** Repeats were found by the sums of whole sources, and by their first reads in a row.

**Fix.** 256 reads of each source are counted in those of other hosts. If one has them all, and at least 64 of them only once, the job is refused. [Deep lanes of a small genome](../knowing-a-source-by-its-reads.md#parts) pass.

**Test.** `a_shuffled_part_of_another_hosts_file_is_refused_and_another_deep_lane_is_not`.

**Cost.** One more pass over the saved batches, if hosts of `--peers` name different files or have pipes.

## In one command

**How it showed.** One command named both files, and both counted. A first fix only added a warning.

**Fix.** The files and pipes of one host are compared too, and refused. `--allow-overlaps` is the way out, since a job that has acknowledged a stream cannot leave a file out any more.
A whole copy on one host still counts, with a warning, as `4d8eec97` documents.

| Other option | Why not |
|---|---|
| Only warn | Every count of those reads is wrong, with exit 0 |
| Leave the part out | A sample of 256 reads does not show that no other read is lost |
| Refuse whole copies too | Giving a file twice is a known way to lift its k-mers over a threshold |

**Test.** `files_of_one_command_that_share_reads_are_refused_unless_that_is_allowed`, `a_command_that_is_refused_for_a_part_succeeds_once_that_is_left_out`,
`a_pipe_is_refused_if_it_brings_a_part_or_a_copy_of_a_file_and_counts_if_it_brings_other_reads`.

**Cost.** Every job of several lanes reads its saved batches once more. The refusal comes only once all reads are saved. Raw files beside trimmed ones, which drew a warning, are often refused now.
