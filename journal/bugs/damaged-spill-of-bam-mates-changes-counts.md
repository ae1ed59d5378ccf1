# A flipped bit in the spill of far mates changes the counts

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** The table had 31 k-mers that are in no read.

**Cause.** The scratch file had no checksum.

**Fix.** Each read has one, seeded with its offset. One for each run would come too late, since groups are saved while the runs are read.

**Test.** `no_damaged_read_comes_out_of_the_scratch_file`.

**Cost.** Eight bytes and two hashes for each far mate.
