# The tests of sick hosts fail on a crowded machine (open, and avoided in CI)

**Found by.** The project's own runs, at four to nine runnable threads for each core.

**How it showed.** `a_host_with_a_thin_link_is_named_and_left_out` waited 100 s in vain for the host to be named. Its two siblings did so under still more load.

**Cause.** The rig's thin link costs a fixed 27 ms for each batch. A host is sick only if the team loses over a third of its time to it, beyond twice what a usual host costs. On a crowded machine every hop
of every host waits for a core about as long as that, so the thin link is no longer the narrowest place. It was repeated by running six such tests and 14 busy loops on one core. In the run that failed, the host moved
12 kB/s over a link of 39 kB/s, and its links were busy for 21% to 28% of the time. To keep that host is what the rule says, and a rule that dropped it would drop hosts that are only a little slower than the rest.

| Run | Thin link | Lost packets | Slow disk |
|---|---|---|---|
| 32 cores at a load of 40, four of each | 34 to 40 s | 12 to 13 s | 11 to 12 s |
| 3 cores and 30 busy loops, two of each | 41 and 44 s | 22 and 24 s | 20 and 23 s |
| 1 core and 14 busy loops, two of each | 96 s, and **failed** | 39 and 40 s | 37 and 38 s |
| The same, with eight batches under way | **both failed** | **both failed** | 36 s |

**A wrong guess.** I took the test's client for the cause, since it sends one batch at a time and `submit` sends eight. That is the last row: more batches only crowd the sound hosts further. It was undone.

**What was done.** The six tests that compare speeds get the quiet hosts that they assume. Each takes eight places of nextest's pool and starts last, and `.ci/run` starts them only once all other checks have ended. No test, limit or rule has changed.
A machine that something else crowds can still fail them, and CI no longer runs them under load.

**Independent check.** A checker, a model, accepted that for those six, as a change of their conditions. It found the cause only partly shown: the failure was first seen at four to nine threads for each core, did not recur at ten,
and was explained from one run at fourteen or more.

**Not mended.** A thin link takes three times as long to be named as the other two faults, even in the first row. That may be [the open bug](lossy-host-that-moves-most-data-stays-long.md) of a host whose speed excuses it.

**Cost.** About a minute of `.ci/run`.
