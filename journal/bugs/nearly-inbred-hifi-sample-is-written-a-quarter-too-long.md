# A nearly inbred sample is written up to 1.24 times

**Found by.** An earlier tester, a model. It was a known issue.

**How it showed.** 120 Mb were written as 141.5 Mb.

**Cause.** Bubbles had taken reads from nearly every stretch, so the depth of one copy was too low for their ways to look thin.

**Fix.** [One depth](../hifi-truth.md#one-depth), with the reads of bubbles given back on both sides of each comparison.

**Test.** `floors::nearly_inbred` and `floors::two_close_subgenomes`.

**Cost.** Purging takes 8 bytes more for each read of a draft that has a near twin.
