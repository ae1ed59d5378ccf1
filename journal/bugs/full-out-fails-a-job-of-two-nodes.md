# A job of two nodes fails if the OUT of the first is full, though the second has room (open)

**Found by.** A developer, while going through what was left of [an earlier fix](full-out-of-one-host-fails-the-job.md).

**How it showed.** Two peers had an OUT each, and the first had no room. Both exited with 75. The same commands resume once there is room.

**Cause.** A member with a full OUT is left out only if two others can stand in for it, since a team needs two nodes while both are alive.

**Why it is open.** One node may go on alone only if the other is lost. To extend that to one that is alive changes the rule by which teams are formed, and was not tried.

**Test.** [The script](../../tests/known/histories/full-out-fails-a-job-of-two-nodes.sh) is expected to fail.
