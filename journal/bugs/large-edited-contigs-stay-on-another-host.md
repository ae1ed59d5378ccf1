# Large, edited contigs of an old assembly stay in another host's OUT (open)

**How it showed.** A `contigs.fa` of 18 MB was edited to the same length, and `chmod` then touched its receipt. A forced
job of `--peers` published on another host. This one exited with 0 and no warning, and its OUT held only the old
contigs.

**Cause.** The check at the start [takes a large file for unchanged](every-node-reads-a-large-assembly-through.md) if
its receipt has changed later. The swap reads it through, sees that it is the user's now, and leaves it. Only publishers
then refuse.

**What was tried.** [The fix for `--parts`](parts-leave-large-edited-contigs-beside-them.md) covers publishers alone.
The host that clears an OUT should ask the same question before anything is published.

**Test.** [Its script](../../tests/known/histories/large-edited-contigs-stay-on-another-host.sh) is expected to fail.
