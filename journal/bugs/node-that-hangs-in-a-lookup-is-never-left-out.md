# A node that hangs in a lookup is never left out (open)

**How it showed.** Under `--serve`, one node's disk hung when its spilled table was read. Every query that touched its
shards failed, and the job's log said nothing.

**Cause.** A lookup has no time limit, and after publishing no rule looks at a node.

**What was tried.** Nothing yet. A lookup that outlasts the time-out of a disk should interrupt the team, as a damaged
spill does.

**Test.** [Its script](../../tests/known/disks/node-that-hangs-in-a-lookup-is-never-left-out.py) is expected to fail.
