# Some sound inputs still stop a job (open)

**Found by.** The developer of the readers, a model.

**How it showed.** These were noted while other bugs were mended, and have no script: a sparse, sorted CRAM near the least memory, and a compressed reference of CRAM on a host whose disk is full.

**Cause.** A slice of the first spans several long sequences. The second must be unpacked to that disk.

**What was tried.** Nothing.

**Test.** None.
