# The sample's own Nanopore reads are dropped if their errors follow the context

**Found by.** An independent tester of users' reports, a model.

**How it showed.** Reads with 13% of errors that depend on the five bases around each were left out as another variety's, with a warning.

**Cause.** They miss the same anchors, as the reads of a relative do.

**Fix.** None. [A correction by the third moment](../roles-decided-once.md#errors-that-follow-their-context) could not tell the two apart.

**Test.** The script of this name in `tests/known/genomes` is expected to fail.

**Cost.** None.
