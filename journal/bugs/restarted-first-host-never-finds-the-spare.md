# A restarted first host never finds the spare of the second (open)

**Found by.** An independent tester of the last fixes, a model.

**How it showed.** The second of two serving hosts crashed, and got a spare at a new address. Later the first was down for 6 s or more, and ran its same command again. The two never met, and failed at the pause limit. `4d8eec97` does the same.
Another tester saw the like with three hosts. Two had spares, and the restarted third met one of the replaced hosts, which had booted.

**Cause.** The spare has founded a Raft group of its own. The first host has only the old address, which refuses, so it founds one at once. A node that has a leader ignores where its callers are, and the spare's group is the later, so that never gives way.

**What is left to try.** A leader could take the address of a latest member that it does not hear. No fix was tried.

**Test.** [The script](../../tests/known/hosts/restarted-first-host-never-finds-the-spare.py) is expected to fail, but is a race.
A form that cut off or paused the spare until the first host led, and had no fixed waits, showed the bug in none of 20 runs. So the cause above is not the whole of it.
