# Leaving nodes handed nothing to a host that stood by

**Found by.** An independent tester of coordination, a model.

**How it showed.** One of three hosts had been slow, and was in quarantine. The other two got SIGTERM and ended within 0.2 s, with 70 of 72
acknowledged batches.

**Cause.** The rules that keep a host from computing also kept it from holding copies.

**Fix.** The copier of a leaving node gives any batch that no staying node has to one that stays, member or not. A node on standby that leaves with a
file of its own is made a supplier at once.

**Test.** `leaving_hosts_hand_over_to_a_host_that_stands_by` fails without the fix. The case of the own file has no test of its own.

**Cost.** A leaving node asks the others once what they hold.
