# `submit` gave up on a thin link that it kept full

**Found by.** A tester of the core.

**How it showed.** With all defaults and a link of 1 Mbit/s, `submit` sent 20 MB, had at most one batch acknowledged, and exited with 1.

**Cause.** Eight batches share the link, so each needed 77 s, but a call had 16 s at first. It was then sent again in full, behind the bytes that were still queued.

**Fix.** That of [the slow lookup](query-can-never-succeed-if-a-lookup-takes-over-nine-seconds.md). A node sends signs of progress while a request trickles in, and a client's limit is on the time without one.
They come from the receiver, so bytes that only fill a buffer or are lost do not count. For 10 s after a sign, a ping that is lost on the full link does not make the client send the batch again.

**Test.** `a_client_waits_for_a_batch_that_fills_its_thin_link`. Without the fix, the client gives up.

**Cost.** If a node falls silent in the middle of a slow call, its client may need 10 s more to try again or to go round it.

**Independent check.** The original case, with a link of 1 Mbit/s, had all 13 batches acknowledged in 123 s. No faults were added to it.
