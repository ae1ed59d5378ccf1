# A job with a stream pauses if its leader dies just as the first team begins (open)

**Found by.** The independent checker, in 1 of 500 schedules.

**How it showed.** Of four serving peers, the leader was killed after two others had begun the first epoch, and before the last had heard of it. The three paused for the leader's node, and exited with 75. Nothing was lost, and the message gives the remedy.

At a load of about 150 the moment lasts longer. Then 3 of 40 schedules that lose a rack met it: 1330031, 1330431 and 1330731. In each, the leader's rack of a serving job was lost before most nodes had begun to read.

**Cause.** Not traced. By reading, a process that has not worked on the job is no [witness](../identities-and-amnesia.md) of its team, so two of four are left.

**Test.** None.
