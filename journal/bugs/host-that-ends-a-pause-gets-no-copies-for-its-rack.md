# A host that ended a pause got no copies for its rack

**Found by.** An independent tester of coordination, a model.

**How it showed.** The only host left of one rack was taken back as a supplier, and got none of 48 acknowledged batches.

**Cause.** A team restores nothing to suppliers.

**Fix.** The leader tells the nodes that their team spreads copies less widely than the live hosts could, and their copiers send them.

**Test.** `seeds_that_lose_copies_keep_every_promise` demands copies on all sound hosts that are needed. No test has the racks of this very case.

**Cost.** `status` does not say `saved` while that host is a supplier.
