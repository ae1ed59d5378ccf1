# A kill between two later passes of extension changed the contigs

**Found by.** An independent tester of recovery, a model, by reading `4d8eec97`.

**How it showed.** Two nodes were killed early, so that the job saved each pass. A third was killed after the second later pass had been saved, and before the third. The job
exited with 0, and lacked a contig of 110 bases that the reference has. The reads were laid out for this; no simulated genome had shown it.

**Cause.** A later pass skips the ends whose chain has not changed since the pass before. A restored team does not know what has changed, and meant to say "everything" with
`updates: 0`. But the test was `changed_in > updates`, and an anchor that has never had a connection has `changed_in == 0`. A restored layout takes in all later passes at once,
so an anchor that had gained a connection and lost it again was such a one. It kept an extension from a neighbour that it no longer had.

**Fix.** `OpenEnds` holds the first update that counts as a change, which is 0 after a restore, and the test is `>=`. An end that is extended again with the same chain gets the same
extension, so to repeat too many is harmless. `set_repeats_aside` has a like test, and is right: an anchor whose connections are as they were when it was judged gets the same verdict.

**Test.** `an_end_that_gains_its_only_connection_and_loses_it_again` in `crates/assembly/tests/restored`. Without the fix it fails at the 13th save of a node that was interrupted after
the 12th. [The tests beside it](../comparing-restored-work.md) compare every other kind of saved work.

**Cost.** The first pass after a restore also extends the open ends that have never had a connection. Only a job under churn restores between passes.
