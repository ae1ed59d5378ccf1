# `--memory` is exceeded with large batches (open)

**How it showed.** With `--batch-size 512M` a node took 5.7 times the least memory that it had accepted.

**Cause.** The least memory allows each thread a batch of the default size.

**What was tried.** Nothing yet. It should follow from the batch size.

**Test.** [Its script](../../tests/known/known/memory-exceeded-with-large-batches.sh) is expected to fail.
