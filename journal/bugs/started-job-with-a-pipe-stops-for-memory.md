# A job whose `--memory` was accepted fails later if a pipe or a stream has very many batches (open)

**Found by.** A checker of the documents.

**How it showed.** With `--batch-size 4K` and the least memory, a job ended with 1 after 2,759 batches of a pipe, though `--memory` is to be kept by spilling or refused at the start.
It loses no saved read, and goes on with more memory. By the guide, a record of many megabases is refused in mid-job too, and so is a long zstd window in a pipe.

**Cause.** The lists of the batches are held in memory, and [the job ends](small-batches-of-a-pipe-exceed-memory.md) rather than let them exceed the limit. Nothing tells at the start how long a pipe will be.

**Why it is open.** Those lists could spill, but the store, the bindings and the inventories all use them, and every acknowledgement rests on those. That change was not tried.
With the default `--batch-size`, the least memory of one node lists over 20 GB of text.

**Test.** [The script](../../tests/known/histories/started-job-with-a-pipe-stops-for-memory.sh) is expected to fail.
