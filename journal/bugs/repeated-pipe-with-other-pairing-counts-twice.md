# The same pipe on two hosts still counted twice if only one said `--interleaved`

**Found by.** A tester of [an earlier fix](repeated-pipe-with-another-batch-size-counts-twice.md).

**How it showed.** All exited with 0, and had counted 40,000 reads for 20,000.

**Cause.** Pipes were compared by the digests of their batches, which also depend on the pairing and on where the batches are cut.

**Fix.** If a pipe of `--peers` has exactly as many bases as another source, the team reads back the saved batches of both, and
compares the sums of a digest of each read. The rule that all hosts must have one `--batch-size` has gone.

**Test.** `a_pipe_that_brings_the_same_reads_on_every_host_is_refused`.

**Changed tests.** That test now expects hosts that differ in `--batch-size` to be refused for their reads, and to succeed with different
reads. It makes contigs in place of unitigs, for which nothing is paired.

**Cost.** A job of `--peers` with a pipe has two more small exchanges in each epoch. Equally large shares cost one more pass over
their saved reads in each epoch, on one thread of each node.

**Independent check.** Reads of mixed lengths with Ns were refused when one copy was shuffled, paired, or a FASTA file with another batch
size, and different shares were accepted. The same two pipes of mates still count twice, with a warning, if only one host gives them as `-1`
and `-2`. By reading, the changed test is as strict as before, since it still demands a refusal for the same reads in both earlier cases.
