# The least memory for several CRAM files is refused

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** It asked for 606M, and with that for 642M.

**Cause.** There was a node for every 256M, whatever its decoders took.

**Fix.** A node is started by default only if it has 256M beyond them.

**Test.** `the_memory_that_is_named_for_cram_does_not_bring_more_nodes_than_it_serves`.

**Cost.** The launcher opens each file once more.
