# The survivors of an evaluation exceed their memory (open)

**Found by.** An independent tester of recovery, a model.

**How it showed.** Eight hosts evaluated 200 Mb, each in 77M, and six were preempted. The other two took up to 98M.

**Cause.** By reading, what cannot spill grows with a node's share of the assembly, but the least memory goes by the number of peers, and not by the present team.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/recovery/survivors-of-an-evaluation-exceed-their-memory.py) is expected to fail.
