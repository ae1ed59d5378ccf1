# `--force --parts` leaves a large, edited `contigs.fa` of the old assembly beside the new parts (open)

**How it showed.** In the independent check of [an earlier fix](every-node-reads-a-large-assembly-through.md), which
caused it. A `contigs.fa` of 18 MB was edited to the same length, and `chmod` then touched its receipt. A forced job
with `--parts` exited with 0 and no warning, the file stayed, and `check` passed. The parts were the new job's. With a
small file the command is refused.

**Cause.** The check at the start takes the file for unchanged. The publisher sees that it is not, and so leaves it, but
refuses only for names that it writes. Under `--parts` that is not one of them.

**What was tried.** Nothing yet. The publisher of an assembly's parts should ask about `contigs.fa` too.

**Test.** [Its script](../../tests/known/histories/parts-leave-large-edited-contigs-beside-them.sh) is expected to fail.
