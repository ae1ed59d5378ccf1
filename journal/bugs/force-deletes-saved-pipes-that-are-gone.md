# `--force` deleted the saved reads of two pipes that were gone or empty

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `state/force-deletes-saved-pipes-that-are-gone`: the kept state was deleted, and the command then
failed for want of reads.

**Cause.** Several pipes were taken to bring reads without a look, since waiting for all could block a program that
fills them in turn.

**Fix.** All are waited for at once, and only until one has reads. If one is gone or all are empty, the job is resumed,
which is refused without `--use-saved-pipes`. If they do bring reads, the old ones are set aside.

**Test.** `force_is_refused_if_two_saved_pipes_are_gone_or_empty`. Without the fix the command starts afresh.

**Cost.** None.

**Independent check.** The reviewers' script holds. No other case was tried.
