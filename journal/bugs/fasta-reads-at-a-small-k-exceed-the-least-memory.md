# With reads in FASTA and a small k, nodes exceeded the least `--memory`

**Found by.** A developer, while checking [another fix](evaluate-on-peers-exceeds-the-least-memory.md).

**How it showed.** In one of three evaluations at k=15, two of three peers with one thread took 56M of 55M, and warned. That was a development build, whose code takes 25M.
It was far worse with more threads: a node of four took 179M of 109M at k=15, and 133M at k=21. With FASTQ it took 118M at k=15.

**Cause.** The peak is in the scatter. A thread's allowance for the messages of one batch is fixed, but a batch of FASTA has twice the bases of one of FASTQ, and a small k makes the most bytes of each base.

**Fix.** A batch whose super-k-mers would take over 7 MiB is [cut in two or four parts](../../crates/assembly/src/count/quarters.rs), and an inbox keeps a bit for each quarter of a batch. The same three jobs now take 96M, 95M and 94M.
A greater allowance would have had to follow the format and k, which is chosen only after the reading. Smaller batches of FASTA would have changed what earlier releases have saved.

**Cost.** Such a batch has no notes for the sieve, so it is cut whole again after a loss. At a small k it had none before either.

**Test.** `reads_in_fasta_keep_within_the_least_memory_at_the_least_k`, and `each_k_mer_of_a_batch_is_in_exactly_one_part`.
