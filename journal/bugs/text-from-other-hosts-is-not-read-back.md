# A damaged byte, or zeros, were published in `contigs.fa`

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A byte that was damaged in a range from another host was published
(`files/text-from-other-hosts-is-not-read-back`). So were zeros, where a node had written into its own view of the draft
(`files/node-with-its-own-view-of-out-leaves-zeros-in-contigs`).

**Cause.** Each node read back only what it had written itself, as it saw it. Nobody read the text that was sent.

**Fix.** The node that has made a draft reads all of it back. That replaces three partial checks. The reports, tables
and receipts are read back too.

**Test.** `a_draft_with_a_changed_byte_is_not_published_if_another_host_has_sent_it` and
`a_draft_that_a_nodes_writes_have_not_reached_is_not_published`. Without the fix both jobs exited with 0.

**Cost.** Without `--parts`, one host reads all results once more, from its disk if they exceed its cache. That was not
timed.

**Independent check.** Both scripts hold, by the reading back. By reading, a second copy and each copy of a part are read
back too.
