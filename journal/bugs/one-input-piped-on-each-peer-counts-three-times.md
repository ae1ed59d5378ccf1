# Under `--peers`, one command with a pipe counted the same reads once for each host

**Found by.** A tester of the clients.

**How it showed.** Three hosts ran `-1 R1.fq -2 <(zcat R2.fq.gz)` on a shared filesystem, with no fault. All exited with 0 and no
warning, and had counted 120,000 reads for 40,000. Standard input did the same.

**Cause.** Each node's pipe is a stream of its own, and only files were compared with each other.

**Fix.** Once all reads are in, the job is refused if a pipe of `--peers` has brought the very same batches as any other source.
As for files with different paths on different hosts, nothing tells whether one or two were meant.

**Test.** `a_pipe_that_brings_the_same_reads_on_every_host_is_refused`. Without the fix both nodes exit with 0.

**Cost.** The refusal comes only after every host has saved its copy. The same reads in another order were not recognised until
[a later fix](repeated-pipe-with-other-pairing-counts-twice.md).

**Independent check.** A pipe was refused beside a plain file, a gzip file, a FASTA file and pairs with the same reads. It still counted
twice if the two hosts had different values of `--batch-size`.
