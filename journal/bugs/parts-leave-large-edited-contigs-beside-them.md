# `--force --parts` leaves a large, edited `contigs.fa` of the old assembly beside the new parts

**Found by.** An independent check of an earlier fix.

**How it showed.** In the independent check of [an earlier fix](every-node-reads-a-large-assembly-through.md), which
caused it. A `contigs.fa` of 18 MB was edited to the same length, and `chmod` then touched its receipt. A forced job
with `--parts` exited with 0 and no warning, the file stayed, and `check` passed. The parts were the new job's. With a
small file the command is refused.

**Cause.** The check at the start takes the file for unchanged. The publisher sees that it is not, and so leaves it, but
refuses only for names that it writes. Under `--parts` that is not one of them.

**Fix.** The publisher asks about the name of the results' last file too, before any part is installed.

**Test.** `parts_are_not_published_beside_large_contigs_that_have_been_edited`. Without the fix the command exited with
0.

**Cost.** The refusal comes at the end of the job, whose state is kept.

**Independent check.** The fix holds under `--parts`, on one host or two: the job ends with 75 and installs no part.
Contigs that have not been edited are replaced. **But the cause remains for a host that publishes nothing.** Two nodes of
`--peers` were forced without `--parts`, and the edited assembly was in the OUT of node 1. Both exited with 0 and no warning,
and that OUT was left with only the old `contigs.fa`. `check` fails there, and the log names the host with the new contigs.
With a small file the command is refused. The guide says that such a host removes the old assembly or exits with an error,
but `remove_old_assembly` passes over an edited file, and only publishers call `ensure_publishable`.
