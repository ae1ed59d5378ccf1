# The advice for CRAM without MD5 gives a cut file (open)

**Found by.** An independent tester of the reads, a model, at `a13c4aef`.

**How it showed.** CRAM from htsjdk was refused with the right reference, which `4d8eec97` accepts. `samtools reheader` exits with 0 on it, and writes a truncated file.

**Cause.** Its header has no MD5 by which to check the reference.

**Test.** None yet.
