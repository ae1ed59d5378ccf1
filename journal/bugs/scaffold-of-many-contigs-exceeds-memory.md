# A chromosome of very many contigs exceeded `--memory`

**Found by.** An independent tester, at `34a2b893`.

**How it showed.** `thresh scaffold --relative` with 667,000 contigs on one chromosome took 302 and 143 MiB on two nodes, under `--memory 330M`. With 200,000 it fitted.

**Cause.** `Sections::lay_out` held a whole chromosome in one task, at about 400 bytes for each contig.

**Fix.** The task sorts runs of 8,192 contigs, leaves them in the pool, and merges them into rows, which go to the pool too. It holds 2 MB, and 3 bytes for each contig. Such a job now takes 144 and 143 MiB.

**Test.** `a_chromosome_of_more_contigs_than_are_sorted_at_once_is_in_order`.
