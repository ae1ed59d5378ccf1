# A client that reaches only one node finds it as a relay too slowly (open)

**Found by.** A tester of [the last fix of that search](client-never-tries-the-one-relay-that-works.md).

**How it showed.** Behind a firewall that lets it reach one node of seven, `status` says that a sound job has no leader. With 64 nodes, `submit` fails.

**Cause.** Each search tries three relays, beginning with the neighbours of its target, even if another node has just answered the client.

**What was tried.** Each search also tried the node that the client had last heard from directly. `status` then succeeded in 5 s, and `submit` to 64 nodes
in 9 s. But seed 27 of `links_that_the_job_itself_fills_cost_no_host` then ran out of time, so that was undone. That seed has only a few seconds to
spare, and whether the further pings do harm on full links, or only shift its timing, is not known.

**Test.** [The script](../../tests/known/histories/client-seeks-its-relay-too-slowly.sh) is expected to fail.
