# A deep amplicon is written hundreds of times

**Found by.** An independent tester of the limits, a model.

**How it showed.** 2 kb at 20,000x became dozens or hundreds of contigs, each with an error.

**Cause.** A short read with an error had too few hot seeds to meet the other reads.

**Fix.** One is enough for a short read, and a read without long seeds keeps what the first round has found. A thin path of under 4,000 compressed bases is an alternate, and so is a near copy of a draft that is twenty times as deep.

**Test.** `a_deep_amplicon_is_written_once`.

**Cost.** None.
