# Removed ways are joined through short repeats

**Found by.** An earlier tester, a model. It was a known issue.

**How it showed.** A nearly inbred sample of 120 Mb had 13 false joins, in contigs of 50 to 130 kb.

**Cause.** The second pass restored the arcs among removed reads, without their rivals.

**Fix.** An arc stays out if it has under 70% of an overlap with a read of a contig. A model that traced the causes found that rule.

**Test.** `floors::nearly_inbred` with `HIFI_SEEDS=12-12 HIFI_MEGABASES=9`, which had one.

**Cost.** None was measured.
