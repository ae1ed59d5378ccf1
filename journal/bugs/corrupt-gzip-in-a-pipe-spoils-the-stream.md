# Corrupt gzip in a pipe spoilt its stream

**Found by.** An independent tester of the stated limits, a model.

**How it showed.** About 150 batches were acknowledged before the checksum failed, and the sound file was then refused as other reads.

**Cause.** A member's checksum comes at its end, and most files are one member.

**Fix.** Batches are saved as they come, which keeps no other reads out, and are bound and acknowledged only once their member has passed. For zstd, bzip2 and xz that is the end of the pipe. A node's own pipe is bound likewise.
A client keeps the batches of a gigabyte of text for a later team. If more wait, it keeps none, and they are acknowledged at the end, [if the team has them](long-compressed-pipe-is-acknowledged-on-one-host.md).
Spooling them was rejected: it takes an eighth of the text on a disk that may be memory.

**Test.** `a_compressed_pipe_is_acknowledged_as_far_as_it_has_passed_its_checksums`. `a_compressed_pipe_that_is_too_long_to_keep_is_acknowledged_with_its_closing` guards the long case.

**Cost.** A compressed pipe of one member prints its `saved` lines only at its end.
