# A million pairs of one amplicon did not finish in the least memory, and exceeded it

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** They took 6 s in 3G, and had not finished after 400 s in 165M. Three million took a node to 124M of 100M (`disks`, smaller things).

**Cause.** There were two. The sample that makes the plan took every n-th read, and mates alternate, so for an even n it saw no second mate. Their minimizers
were then not split, and made partitions of up to 9 MB. Such a partition was read once for each pass of each part, which could be thousands of times.

**Fix.** That n is odd. A partition that does not fit is read once, and its k-mers are dealt into buckets that can spill. Three million
pairs now take 70 s on a crowded machine, and 54M of 57M.

**Test.** `an_amplicon_in_the_second_mates_is_spread_over_the_nodes` and `a_giant_partition_takes_no_more_inserts_in_a_small_pool_than_in_a_large_one`.
Without the fix, one of six nodes made 39% of the inserts, and the small pool took 59 times as many.

**Cost.** Such a partition's k-mers may be written to disk once.

**Independent check.** Half a million pairs of one amplicon with errors stayed within the least memory, on one node and on three. The
unitigs took about a second, and the default assembly ended after 10 s by saying that it had no contig of 200 bases.
