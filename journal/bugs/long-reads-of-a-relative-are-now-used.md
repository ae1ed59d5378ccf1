# The long reads of a relative were used

**Found by.** An independent tester of [the fix for adapters](adapters-on-long-reads-cut-sound-contigs.md), a model. That fix caused it.

**How it showed.** A relative shared islands of 8 kb with the sample, and had other sequence between them. Its reads drew no warning, and cut a sound contig into three.

**Cause.** A read that strays into unknown sequence no longer voted for a cut. The survey counted its contradictions from the same votes.

**Fix.** The survey counts every read that strays again. A cut still needs reads that go on elsewhere.

**Test.** `long_reads_of_a_relative_that_shares_only_islands_are_not_used`, which fails without the fix.

**Cost.** The strays of each contig are judged twice. Poor tails and fold-backs count against the reads as they did in `4d8eec97`, so thin reads with very many of them may go unused, with a warning.
