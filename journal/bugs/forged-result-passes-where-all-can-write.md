# A forged result passes the check where all can write (open)

**Found by.** An independent tester of secrets, permissions and shared folders, a model, by reading.

**How it showed.** In a model of a mount with the fixed mode 777, a colleague replaced the contigs and their checksum in the receipt. `check` exited with 0.

**Cause.** A file counts as the user's own if it looks like one that they make now, and there all files do.

**Fix.** Open, and none has been tried. To refuse such a mount would refuse a single user's own drive too. A signed receipt would do, but needs a key that outlasts the job, outside of OUT.

**Test.** `tests/known/neighbours/forged-result-passes-where-all-can-write.sh`, which is expected to fail.
