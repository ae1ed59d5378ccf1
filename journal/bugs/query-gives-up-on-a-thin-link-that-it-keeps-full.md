# `query` gave up on a thin link that it kept full

**Found by.** The independent check of [the slow lookup](query-can-never-succeed-if-a-lookup-takes-over-nine-seconds.md).

**How it showed.** Three nodes were asked for 20,000 k-mers. At 40 kbit/s all three queries gave up, with the default time-out. At 128 kbit/s two of five did with a time-out of 8 s. The others sent
over three times the bytes, took 80 s, and warned that no node answered.

**Cause.** Each owner was sent all of its k-mers at once. A node sees nothing until a whole record of TLS has come, which has 16 KB, so its first sign of progress came after the call's limit. The call was then
sent again behind itself, with large pings to find a relay, and no small request got through.

**Fix.** An owner gets its k-mers in pieces. The first has 1,000 bytes, and each is at most twice the one before and is meant to take half of the limit. Once one has been slow, the rest get 10 s each and no relay is sought for them. A lost
piece that fills no packet calls for no large pings. Now five of five queries succeeded at 128 kbit/s, in 22 s, ten of ten at 40 kbit/s, half of them with a time-out of 8 s, and three of three at 20 kbit/s. None warned.

**Test.** `a_query_goes_on_over_a_link_that_is_too_thin_for_all_of_its_kmers_at_once`. Without the pieces, the query gives up.

**Cost.** Up to eleven round trips for each 131,072 k-mers on a quick link, instead of one. On one crowded machine 400,000 k-mers took 0.5 to 1.5 s, and 0.7 to 1.6 s before. If a round trip takes
over 0.75 s, the pieces stay at their smallest. A node that falls silent after a slow piece is given up only after 10 s.

**Independent check.** Ten queries of 15,000 to 520,000 k-mers, at k of 21 to 127 and on links of 40 kbit/s to 3 Mbit/s, all gave the counts
of an independent counter. In nine of them an owner was killed, frozen, restarted or cut off from the client midway, and none gave up or
warned falsely.
