# Some sound CRAM stops a job (open in part)

**Found by.** The developer of the readers, a model.

**How it showed.** A sparse, sorted CRAM stopped a job in the least memory that thresh had named. So does a compressed reference on a host whose disk is full.

**Cause.** A slice of the first spans several long sequences, which the decoder wants all at once. The second must be unpacked to that disk.

**Fix.** Such a slice is decoded several times, each time with a range of the sequences that fits, and gives the records that lie in those. Its batch is the same in any memory.
To count all those sequences in the least memory was rejected: a small extract of wheat would ask for 15 GB.

**Test.** `sorted_cram_whose_slice_spans_many_long_sequences_is_read_in_the_least_memory`.

**Cost.** Where the job used to stop, some sequences are read more than once.

**What is left.** A compressed reference needs room in the state folder. One of plain gzip cannot be read from its middle, so without that room each sequence would take a pass over the whole file. That was not built. Give plain FASTA.
