# Checkpoints of different stages could have one version

**Found by.** An independent tester of recovery, a model.

**How it showed.** Two checkpoints had different keys and one version. No order of rounds was found in which that changed a result.

**Cause.** A version was a digest of the team and its numbers of parts. But a table that a node remembers knows the contigs that were carried into it by that version alone.

**Fix.** The version covers the key too.

**Test.** `no_two_checkpoints_have_one_version`.

**Cost.** None.
