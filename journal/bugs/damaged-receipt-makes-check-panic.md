# A damaged receipt made `check` panic

**Found by.** An independent tester of secrets, permissions and shared folders, a model.

**How it showed.** With a `batch_size` of 0 in the receipt and touched reads, `check` divided by zero.

**Cause.** The number was taken as it was read.

**Fix.** It is refused as the receipt is parsed, and `check` says to assemble again.

**Test.** `a_receipt_with_a_batch_size_of_nothing_is_refused`.

**Cost.** None.
