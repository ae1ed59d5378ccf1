# After a pause, the nodes of a job with many files never rejoined

**Found by.** A developer, while trying to make [the leader exceed its memory](leader-still-exceeds-memory-now-and-then.md).

**How it showed.** Of 64 nodes that named 1,000 files, 59 were stopped for 11 s just after they had called the leader. A minute after they had woken, 51 were still absent.

**Cause.** A heartbeat waited for its invitation without a limit, but its sender waits for only 10 s. Each invitation to a call that had been given up kept its room for a second. Once the queue was
over 10 s long, every call was given up before its turn, and its sender joined the queue again.

**Fix.** A heartbeat waits for 2 s at most. Its sender then asks again. After ten such pauses of 48 or 64 nodes the team was whole within 8 s, and after three of 160 within 12 to 41 s, on a crowded machine.

**Test.** `nodes_that_have_stopped_get_few_invitations_and_keep_no_later_one_waiting_until_it_gives_up`. Without the fix, a node waited for 99 s.

**Cost.** Nodes that wait longer send more heartbeats, and lose their places in the queue.

**Independent check.** Jobs of 40 nodes that named 1,000 files gave the reference's contigs in all six runs in which most nodes were stopped
for 11 s near the start, and reading found no way in which the limit starves a node. The program before the fix passed such runs too, so
they show no harm, but not the cure.
