# `stop` exited with 0, and the job went on and published

**Found by.** A tester of the clients.

**How it showed.** The leader's host was cut off, and `stop` was run there within a second. The other two hosts carried on, and all three succeeded.

**Cause.** Before the job had published, the leader answered once it had noted the wish in its own memory.

**Fix.** Both kinds of stop are now one command, which is committed before the answer, and which the followers tell any later group. The leader's own note is gone.

**Test.** `a_stop_is_not_acknowledged_by_a_leader_that_has_just_been_cut_off`. Without the fix the client succeeds.

**Cost.** Two messages have another form, and such a stop takes one more round of Raft.

**Independent check.** The first case no longer shows. A stop held before the job had begun, and in four runs whose leader was killed just
after it, though one node then waited and exited with 75. It was still forgotten when a firewall that refuses connections parted most voters
from most of the team.
