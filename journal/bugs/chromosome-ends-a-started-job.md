# A chromosome ended a job that had the memory it was told to take

**Found by.** A checker of the documents.

**How it showed.** A FASTA file with one record of 30 Mb was given the least memory that thresh had named. The job ended at that record.

**Cause.** A record is never split, and the least memory allowed for batches of the usual size only.

**Fix.** If a FASTA file is larger than a batch may be, its first 2 MiB are read at the start. If a record of a megabase begins there, the search goes on through 256 MiB of all such files, and to the end of that record.
The fullest batch that it sees counts towards the least memory. Fewer threads are taken if that makes room.

| Option | Why, or why not |
|---|---|
| The longest record, and a full batch before it | It refuses jobs that succeed: by the formula 30 Mb would need about 250M, and they take 185M |
| Search for 2 s, as for zstd's windows | The figure would depend on the load |
| Search all of every file | Each node would read a wheat genome through before it greets the others |
| **Follow the batches of a bounded start** | It is exact for what it sees, and genomes mostly begin with long records |

**Test.** `the_memory_that_is_named_for_chromosomes_will_do_though_the_longest_comes_last`.

**Independent check.** At first a given `--threads` was kept. A tester, a model, had `-t 4 -m 900M` refused for 42 Mb, which a node with one thread had read before.

**Cost.** That reading, in each command whose threads have less room than the file's size. [Records that it does not reach](started-job-with-a-pipe-stops-for-memory.md) still end the job.
