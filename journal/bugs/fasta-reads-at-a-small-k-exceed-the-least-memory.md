# With reads in FASTA and a small k, peers now and then exceed the least `--memory` (open)

**Found by.** A developer, while checking [another fix](evaluate-on-peers-exceeds-the-least-memory.md).

**How it showed.** In one of three evaluations at k=15, two of three peers with one thread took 56M of 55M, and warned. That was a development build, whose code takes 25M.

**Cause.** The peak is in the scatter. A thread's allowance for the messages of one batch is fixed, but a batch of FASTA has twice the bases of one of FASTQ, and a small k makes the most bytes of each base.

**Why it is open.** The allowance would have to follow the format and k, which is chosen only after the reading. To raise it for all would shrink the pool of every job. Neither was tried.

**Test.** [The script](../../tests/known/histories/fasta-reads-at-a-small-k-exceed-the-least-memory.sh) is expected to fail, though not in every run.
