# Ribosomal arrays, very long reads and piped Hi-C exceed the least memory

**Found by.** An independent tester of sizes, a model, in three scripts.

**How it shows.** In the least memory that thresh names, a node took 106M of 64M for an array of 4,000 nearly equal units, 171M of 63M for accurate reads of 400 kb, and 126M of 66M for Hi-C in pipes.

**Cause, by reading.** A bucket of groups or of tiles is taken whole, and is sized by its number of reads. The reads of an array do not share their partners. The least memory counts only the Hi-C in the command's own files.

**Fix.** None has been tried. Each bucket that is taken whole should be bounded in bytes, and the least memory be asked for again once the reads are known.

**Test.** The scripts in `tests/known/limits`, which are expected to fail.
