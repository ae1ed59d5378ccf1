# CRAM 3.1 with zeros in its names is refused

**Found by.** An independent tester who followed public reports, a model.

**How it showed.** Names of stLFR, Ion Torrent and wgsim made the decoder panic.

**Cause.** noodles 0.102 cannot copy a stream of widths, and 0.104 does not build with Rust 1.95.

**Fix.** The block is [reworded](../rewording-cram.md) before it is decoded.

**Test.** `whatever_samtools_writes_is_read`.

**Cost.** Each container is copied and checked once more.
