# A node that hung in a lookup was never left out

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Under `--serve`, one node's disk hung when its spilled table was read. Every query that touched its
shards failed, and the job's log said nothing (`disks/node-that-hangs-in-a-lookup-is-never-left-out`).

**Cause.** A lookup had no time limit, and after publishing no rule looks at a node.

**Fix.** A lookup that finishes no shard for the time-out of a disk, or for half of the pause limit if that is less,
hangs. Until it ends, its node reports itself as stuck and interrupts every team that it is in, so it is left out and
stays out.

**Test.** `a_node_that_hangs_in_a_lookup_is_left_out`. Without the fix the query fails at its time-out.

**Cost.** A job that cannot do without that node now fails at the pause limit, where it used to stay up and answer some
lookups.

**Independent check.** The node was also left out if the first client had been killed before the limit, if it was node 0, and if each of its
reads took 2 s. When all four nodes hung for 35 s, the job paused and then answered. The counts were the same in all four cases.
