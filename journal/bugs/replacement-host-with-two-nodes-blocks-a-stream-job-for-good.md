# A replacement with two nodes blocked a job with a stream for good

**Found by.** An independent tester of the store and of coordination, a model. The checker of recorded histories met it too. It was a regression.

**How it showed.** The two nodes of a spare were started a moment apart. The job said that the host had run a folder "under another rank", and exited with 75 at every try.

**Cause.** Since [copies need no team](../copies-without-a-team.md), a node can hold batches and still count as blank. The second node saw the first one's folder, and the leader took it for one that the first had lost.

**Fix.** The seer names one file of that folder, and each node says how the names of its own files begin. A path would not do, since hosts may or may not share it.

**Test.** `the_nodes_of_a_replacement_do_not_take_each_others_folders_for_stranded` fails with those words without the fix.

**Cost.** A node's first message has 25 bytes more for each of its processes so far.
