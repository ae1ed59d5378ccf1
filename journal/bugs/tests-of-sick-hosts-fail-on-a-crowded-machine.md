# A thin link is blamed for half of what it costs, so its test fails on a crowded machine

**Found by.** The project's own runs, at four to nine runnable threads for each core.

**How it showed.** `a_host_with_a_thin_link_is_named_and_left_out` waited 100 s in vain for the host to be named. Its two siblings did so under still more load.
Even on a quiet machine it took three times as long as they did.

**Cause.** A host's links were blamed for at most three times what the busiest of them cost, since many pings can wait behind one batch. But each direction of a link counted as a link of its own.
In a job of four hosts, batches use the sick host's six directions in turn, so that limit was half of the true cost. The team may lose a third of its time to any host. So once the client spent a third of its time
on anything else, such as waiting for cores, the host ran up no debt at all.

The leader's log showed it at a load of 120 on 32 cores. The host moved 28 kB/s over a link of 39 kB/s, which is 72% of the time. Each direction was busy for 13%, the blame was about 40%, and the debt grew by 0.13 s a second.

**Fix.** Both directions of a link are added up before that limit is taken. The tests are unchanged, and run in CI's pool under load.

**Test.** `a_host_is_left_out_though_each_direction_of_its_thin_links_costs_only_a_tenth_of_the_time` fails without the fix. The test of real processes took this long:

| Machine | Before | After |
|---|---|---|
| 32 cores at a load of 40 to 120 | 34 to 51 s | 9 to 21 s, with the first fix below |
| One core with 14 busy loops and six such tests: the time beyond that of the test of lost packets, in four runs | 52 to 75 s | 13 to 23 s |

On 200 fresh seeds each, three scenarios of congested or evenly slow jobs left out no sound host. Two scenarios with a sick host failed 3 of 400 seeds by their time, and
[the same three failed before](lossy-host-that-moves-most-data-stays-long.md).

A machine so crowded that the sound hosts cost twice as much as the thin link would still fail the test, and thresh would be right to keep that host.
The failures of the two siblings have not been repeated. Lost packets are subject to the same limit, but a slow disk is not.

**Wrong guesses.**

| Guess | What showed it wrong |
|---|---|
| The test's client is at fault, since it sends one batch at a time | With eight batches under way, four runs of six failed on one core, against one of six. More batches only crowd the sound hosts |
| The thin link is no longer the narrowest place, so thresh is right | That was read from the busy parts that the host reported, which cover one direction only. On this guess, CI ran the tests on free cores for a while. An independent checker, a model, found the cause only partly shown |
| The host's speed excuses it | The blame was just what the limit allowed |
| The first fix: add the host's own busiest link to the busiest that any host names | Those can be the same link. `links_that_wait_for_slow_disks_or_behind_one_batch_cost_no_host` failed |

**Cost.** None was found.
