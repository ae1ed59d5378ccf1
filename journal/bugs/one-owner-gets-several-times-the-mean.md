# One owner gets several times the mean traffic at k=21 (open)

**How it showed.** On the `motif` profile and 400 nodes, the busiest received 5.6 times the mean. At k=31 it is 1.15. It
costs only time.

**Cause.** It has not been traced beyond the minimizers that so small a k leaves.

**What was tried.** Nothing yet. It comes after the bugs that break a result or a limit.

**Test.** [Its script](../../tests/known/scale/one-owner-gets-several-times-the-mean.py) is expected to fail.
