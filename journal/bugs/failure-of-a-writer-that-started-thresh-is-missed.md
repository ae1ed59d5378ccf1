# The failure of a writer that started thresh is missed (open)

**Found by.** An independent tester of the reads, a model, at `a13c4aef`.

**How it showed.** A Python program fed thresh, its child, and died of a cut gzip file. 6,674 of 13,333 reads were published, and `check` passed.

**Cause.** `Writer::end` never waits for an ancestor.

**Test.** None yet.
