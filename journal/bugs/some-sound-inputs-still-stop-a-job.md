# Some sound CRAM stopped a job

**Found by.** The developer of the readers, a model.

**How it showed.** A sparse, sorted CRAM stopped a job in the least memory that thresh had named. So does a compressed reference on a host whose disk is full.

**Cause.** A slice of the first spans several long sequences, which the decoder wants all at once. The second must be unpacked to that disk.

**Fix.** Such a slice is decoded several times, each time with a range of the sequences that fits, and gives the records that lie in those. Its batch is the same in any memory.
To count all those sequences in the least memory was rejected: a small extract of wheat would ask for 15 GB.

**Test.** `sorted_cram_whose_slice_spans_many_long_sequences_is_read_in_the_least_memory`.

**Cost.** Where the job used to stop, some sequences are read more than once.

**The compressed reference.** If the disk does not take it, [it is decompressed up to each sequence](../../crates/reads/src/alignments/genome.rs) that is wanted. That takes a pass for each sequence that is wanted out of the file's order.
The test is `a_compressed_reference_of_cram_needs_no_room_on_the_disk`.
