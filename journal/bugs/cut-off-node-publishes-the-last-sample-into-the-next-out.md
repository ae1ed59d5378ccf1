# A node publishes into the next sample's OUT

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A node was cut off, the others finished, and OUT was moved away. The node assembled alone, and published into the new folder at that path. Another tester saw all hosts fail because the first had lost its mount of OUT (`unmounted-out-on-the-first-host-fails-the-job`).

**Cause.** OUT was known only by its path.

**Fix.** A command holds OUT open, and its drafts go only into that folder. If the path leads elsewhere or nowhere, that counts as this host's failure. A token in OUT would have stayed behind after every kill. The lock file cannot serve as one, since a host whose locks are local deletes it while others hold it.

**Test.** `a_job_does_not_publish_into_an_out_that_has_been_made_for_the_next`. The lost mount has no test of the project's own.

**Cost.** A job whose OUT is removed and made again has to be run again.
