# `--force` and a `chmod` made a resumed job drop the saved reads of a lost host

**Found by.** A tester of the operator's tools.

**How it showed.** A forced job of `--peers` had saved three hosts' files and was interrupted. One host was lost with its file, and the
files of the other two had had a `chmod`. With a blank replacement, all exited with 0 and the contigs of two thirds of the reads.

**Cause.** Each node took its own touched file for a reason to start afresh, and set its folder aside with the other hosts' batches in it.

**Fix.** A node of `--peers` does not start afresh for a stamp alone. The leader decides that, since it hears every node's inputs.

**Test.** `force_and_touched_files_do_not_cost_the_saved_reads_of_a_host_that_is_lost`. Without the fix the contigs differ.

**Independent check.** The script that showed the bug holds. By reading, a blank replacement or a file that is gone keeps the leader from
starting afresh for a stamp alone.
