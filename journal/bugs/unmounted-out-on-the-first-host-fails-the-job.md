# One host's lost mount of OUT failed the job

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** The first of three peers had its mount of a shared OUT detached. All three exited with 75 when they came to publish.

**Cause.** A host was left out only for the errors of a broken disk, and a missing folder was none of those.

**Fix.** If an OUT that was there at the start cannot be opened, that counts as this host's failure. It came with the
[fix for an OUT that is exchanged](cut-off-node-publishes-the-last-sample-into-the-next-out.md).

**Test.** `an_out_that_can_no_longer_be_opened_is_a_failure_of_this_hosts_mount`. It was written after the fix, and has not been seen to fail.

**Cost.** None.
