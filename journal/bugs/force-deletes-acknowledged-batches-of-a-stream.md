# `--force` and a touched file cost a stream its copies on the nodes that did not name it

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `coordination/force-deletes-acknowledged-batches-of-a-stream`: two nodes of `--peers` deleted their
folders, and a third of the closed stream was on no node.

**Cause.** A node looked only at its own `--stream` to see whether the job had one.

**Fix.** It looks at its manifest. One node alone never starts afresh while it holds batches of a job with a stream. It
resumes, and the job reads the file through.

**Test.** `force_does_not_cost_a_stream_its_copies_on_nodes_that_do_not_name_it`. Without the fix the job pauses and
fails.

**Cost.** None.

**Independent check.** The reviewers' script holds, given a job's name. The same kind of bug remained for
[a file that is gone](force-deletes-other-nodes-copies-of-a-file-that-is-gone.md), and is fixed.
