# An older job on a host displaced the one that had stopped

**Found by.** An independent tester of the fix of the time limit, a model.

**How it showed.** A job of one task crashed on n1, began again on n2, took reads, and stopped with a whole copy. Back on n1, every second try resumed the old job, and marked the copy as replaced. If the file had been replaced in between and was gone by then, the contigs were those of the old reads.

**Cause.** A local job has no record in OUT until it stops, so both had the same generation, and their random ids decided.

**Fix.** Each local job gives up the copies of those before it. So one whose copies are not replaced is the latest that its OUT has seen, and goes first.

**Test.** `an_older_job_on_its_host_does_not_displace_the_one_that_has_stopped`.

**Cost.** None.
