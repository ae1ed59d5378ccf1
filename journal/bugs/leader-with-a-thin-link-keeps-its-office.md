# A leader with a thin link kept its office, and a silent host was awaited twice

**Found by.** Seeds 2 and 1111 of `a_sick_host_is_named_and_left_out_until_it_recovers`, once a change of the store had shifted their timing. They took 12.4 and 10.8 s, where 10 are allowed.
The first had been [noted before](lossy-host-that-moves-most-data-stays-long.md) without its cause.

**How the first showed.** The answers to the leader's heartbeats took 1.1 to 1.5 s. So it had a quorum only half of the time, and judged nobody. Yet no other was elected for 7 s.

**Cause.** `openraft` is told to pause once its lease has run out, so that others can be elected. Its log at debug level shows that a heartbeat which was queued before the pause goes out as soon as the late answer comes.
The voters' leases were thus renewed every 1.1 to 1.4 s, and they need 1.25 to 1.5 s to begin an election.

**Fix.** thresh's own connection keeps that pause: it sends no append while the last acknowledged one is between a half and one and a half failover times old.

**A wrong guess.** A member is excused while its own heartbeats are on time and its partner's are late, and a leader's own are always on time. I took that excuse from a leader whose members are all late. The seed took
the same time to the millisecond, since a leader without a quorum does not judge at all. That was undone. To charge a deposed leader for the time without one was not built: a sound leader is deposed too, if its voters are cut off.

**The second.** A member's heartbeats came after 4.7 s and then after 6.2 s. A member that alone falls silent twice, and is complained of, is left out, but the second silence counted only once it was over.
It now counts as soon as it is long enough. So does any other member's, which spares the first.

**Test.** Those two seeds, which failed without the fixes, and `a_second_silence_counts_before_it_ends_unless_another_node_is_silent_too`.

**Cost.** A leader whose answers all take over 0.9 s loses its office sooner, also on an overloaded machine. The team works on meanwhile, and a new group takes a longer heartbeat.
