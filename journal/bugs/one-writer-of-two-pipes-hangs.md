# One writer of two named pipes can hang the job (open)

**How it showed.** A program that writes all of R1 and then all of R2 blocks the job for ever from 96 MiB on. `reference
--unitigs` hangs even if it writes them in turn.

**Cause.** Each pipe has a bounded queue, and nothing limits the wait for the other while one is full. The reference
reads one lane after another.

**What was tried.** Nothing yet. That wait should fail after the pause limit, and the reference should read its pipes
side by side.

**Test.** [Its script](../../tests/known/inputs/one-writer-of-two-pipes-hangs.sh) is expected to fail.
