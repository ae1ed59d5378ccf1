# A job of two nodes failed if the OUT of the first was full, though the second had room

**Found by.** A developer, while going through what was left of [an earlier fix](full-out-of-one-host-fails-the-job.md).

**How it showed.** Two peers had an OUT each, and the first had no room. Both exited with 75.

**Cause.** A member with a full OUT was left out only if two others could stand in for it.

**Fix.** One will do, since the last node that does not keep failing now goes on alone.

**Test.** `the_second_of_two_nodes_publishes_if_the_first_has_no_room`.

**Cost.** The first node is tried three times. A job of two hosts with a stream or `--parts` still fails until there is room, since its results must be on two hosts.
