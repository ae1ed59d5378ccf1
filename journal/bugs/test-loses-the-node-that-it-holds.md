# A test lost the node that it held

**Found by.** CI, under load.

**How it showed.** `few_pairs_share_a_batch_also_across_racks_and_after_a_loss` found three holders of a batch.

**Cause.** It held node 0 while it searched the disks. After 3.6 s the job rightly left that node out as sick, and copied its batches. So the test was wrong: it injected a second fault whenever it was slow.

**Fix.** With `excuse_holds`, a held node reports its time as processor time, like one with a hot shard. The four tests that wait for something during such a hold use it. Their spots, limits and assertions are unchanged.

**Test.** `a_node_that_computes_for_long_is_not_left_out` holds a node so for 10 s.

**Cost.** None.
