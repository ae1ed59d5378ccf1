# Part of a pipe is assembled if its producer is terminated first (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A producer that writes whole records got SIGTERM half a second before its node did. The other two nodes published 80,000 of 200,000 reads with exit 0.

**Cause.** The bytes and the end of such a pipe are those of a shorter sample. The node waits only 0.1 s for a signal of its own.

**What was tried.** Nothing since [that wait](sigterm-closed-a-pipe-that-was-cut-short.md). A terminated node could withdraw a pipe that has just ended, which would narrow the gap. Only an expected number of reads would close it.

**Test.** [The script](../../tests/known/hosts/pipe-whose-producer-is-terminated-first-is-assembled.py) is expected to fail.
