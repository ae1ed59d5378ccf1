# A client was stuck on a replaced host that was back

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** One of three hosts was cut off, got a spare, and was reconnected. The job was whole. But `submit` and `query` with the first addresses got no answer for as long as the old process ran. `4d8eec97` does the same.

**Cause.** A client keeps its addresses, and reaches a spare through another node. It looked for that route only if the old address gave no answer, but the old process answered pings, and put off all else.

**Fix.** Once a node has put it off for 3 s, the client asks which process that is, directly and through other nodes. If one of those reaches another process, it goes that way.
At first any other answer began those 3 s anew, and a client pings the leader every 2 s. So an independent tester of the fix, a model, found it stuck again if the spare led. Pings no longer count.

| Other option | Why not |
|---|---|
| Give clients the leader's addresses | Those may be of a network that only the nodes are on |

**Test.** `a_client_reaches_the_spare_of_a_host_that_has_woken` and `a_node_that_answers_only_pings_may_have_been_replaced`.

**Cost.** A client of a paused job makes up to five small calls for a node every 3 s.
