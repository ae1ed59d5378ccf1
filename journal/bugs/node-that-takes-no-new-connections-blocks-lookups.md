# A node that takes no new connections blocks lookups (open)

**How it showed.** Behind a firewall that had begun to drop new connections, the job kept the node and every `query`
failed.

**Cause.** A relay's ping uses an old connection, but lookups are forwarded over a new one.

**What was tried.** Nothing yet. The relay should use an old connection, or report the link as broken.

**Test.** [Its script](../../tests/known/histories/node-that-takes-no-new-connections-blocks-lookups.sh) is expected to
fail.
