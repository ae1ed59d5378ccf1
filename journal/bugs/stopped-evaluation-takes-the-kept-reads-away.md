# A stopped evaluation took the kept reads of its assembly away

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** An evaluation that had borrowed kept reads from the hosts met its time limit. They were then only in the evaluation's OUT, where no command looked, and went when that was abandoned.

**Cause.** The move went to the command's OUT and not to the job's home, and deleted the originals.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). The copies lie beside the job's record, in the assembly's OUT.

**Test.** `an_evaluation_that_stops_leaves_the_kept_reads_with_their_assembly`.

**Cost.** See that entry.
