# A shuffled part of a file counts twice (open in part)

**Found by.** The developer of the readers, a model.

**How it showed.** One peer named 10,000 reads, and another a random half of them in another order. The job counted 15,000, with exit 0.

**Cause.** Repeats were found by the sums of whole sources, and by their first reads in a row.

**Fix.** 256 reads of each source are counted in those of other hosts. If one has them all, and at least 64 of them only once, the job is refused. [Deep lanes of a small genome](../knowing-a-source-by-its-reads.md#parts) pass.

**Test.** `a_shuffled_part_of_another_hosts_file_is_refused_and_another_deep_lane_is_not`.

**Cost.** One more pass over the saved batches, if hosts of `--peers` name different files or have pipes.

**What is left.** Two files that are named on one host both count, even if they are copies, since that is the documented way to count both. A user who means that and one whose glob has caught a subsample
give the same command. A copy draws a warning there, and a part none, which would cost every job of several lanes that pass. [The script](../../tests/known/hosts/shuffled-part-of-a-file-counts-twice.py) is expected to fail.
