# The only heir was left out while two nodes handed over

**Found by.** An independent tester of coordination, a model.

**How it showed.** Two of three hosts got SIGTERM. The third had the busiest link, was called sick and left out, and the two ended in mid-copy.

**Cause.** Leaving nodes counted as ready for the next team, and the heir ran up a debt for the very work that it was there for.

**Fix.** No debt grows while a member is leaving, and leaving nodes do not count as ready. The second rule alone was not enough: the next leader
inherited the debt, and left the heir out as soon as replacements came.

**Test.** `the_only_heir_gets_all_batches_however_slow_it_is` fails without the fix and the copier.

**Cost.** A sick host is noticed later by the time of a hand-over.
