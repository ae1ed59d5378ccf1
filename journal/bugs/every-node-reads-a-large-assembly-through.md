# Every node read a large assembly through, where it had no time for that

**Found by.** An independent check of an earlier fix.

**How it showed.** By reading, in the independent check of [an earlier fix](edit-that-keeps-size-and-time-is-not-seen.md),
which had caused it. A node that has missed the end of its job gives its look at OUT one second, so it could no longer find
a success of some gigabytes. Each task of a forced `srun` job read the whole old assembly before the rendezvous, which goes
on without a task that is 20 s later than the rest. Neither was run at that size.

**Cause.** Every question about a result read the file through.

**Fix.** For those two questions, a file of over 16 MiB is not read if it has its length, and its time of change is no
later than that of its receipt. The publisher still reads every file before it replaces it, and so does `thresh check`.

**Test.** `an_untouched_assembly_is_not_read_through_at_the_start_nor_by_a_node_that_has_missed_the_end`. Without the fix it
counted 138 calls, most of them reads. It also edits the file, keeps its size and time, and demands that both notice.

**Cost.** If a large result is edited to the same length and its receipt is touched afterwards, as by `chmod -R`, a forced job
is refused only when it publishes. Files that have been touched since their receipt are still read by every task.

**Independent check.** With 18 MB of contigs, edited to the same length and with the receipt touched afterwards, `check`
failed, and so did forced runs of `assemble` and `reference`. The file was kept, and the job resumed once it was moved.
But [`--parts` succeeds and leaves it](parts-leave-large-edited-contigs-beside-them.md).
