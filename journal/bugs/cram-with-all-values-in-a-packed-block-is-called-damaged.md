# CRAM 3.1 with all 256 values in a packed block is called damaged

**Found by.** The seeded test of random files, in 2 of its first 360.

**How it showed.** The message was "out of range integral type conversion".

**Cause.** samtools 1.16 leaves the flag for packing on, and writes the number of values as 0. The decoder refuses that.

**Fix.** The block is [reworded](../rewording-cram.md) without the flag.

**Test.** `whatever_samtools_writes_is_read`, seed 29.

**Cost.** None.
