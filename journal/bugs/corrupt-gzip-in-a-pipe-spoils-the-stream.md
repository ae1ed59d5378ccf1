# Corrupt gzip in a pipe spoils its stream (open)

**Found by.** An independent tester of the stated limits, a model.

**How it showed.** About 150 batches were acknowledged before the checksum failed, and the sound file was then refused as other reads.

**Cause.** A member's checksum comes at its end, and most files are one member.

**Fix.** **None yet.** Holding acknowledgements back needs the batches in memory, which ends at a gigabyte of text, and spooling needs a disk for the whole pipe. Either also ends the `saved` lines that a long-running compressed pipe gets today. What may do is to bind each batch once its member has passed, without keeping it.

**Test.** [The script](../../tests/known/hosts/corrupt-gzip-in-a-pipe-spoils-the-stream.py) is expected to fail.

**Cost.** None.
