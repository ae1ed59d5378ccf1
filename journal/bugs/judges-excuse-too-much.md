# The simulator excused failures that it should have caught

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** An audit of the judge (J5, J6, J8 and J18 of the known defects). Any three lost nodes excused a failure. An excuse lasted for
the whole run, let any node fail for any reason, and turned off the check of second copies. A lost node's input was an excuse though it had been saved.
All nodes had equal memory.

**Cause.** An excuse was one flag, which a fault set.

**Fix.** `needs.rs` works out each second what the job lacks, from the faults and the disks. A job may stand still only while it lacks something, and
a node may fail only for a need of the last 15 s, with an error that names it. If only nodes are missing, three seeds in four then replace them or
give `--gone`, and demand the contigs. Second copies are checked in every run that publishes. In a third of the seeds, each process has memory of its own size.

**Test.** Every random seed.

**Changed tests.** The judge now knows the waits that [succession](one-empty-disk-splits-a-job.md) costs, which it would have called a want of
progress. It allows one only if some node is gone for good and unheard, and the witnesses may be no majority.

Seed 937213 failed by the judge's mistake. It keeps a sick disk on one of two hosts, which a job with a stream cannot leave out, and its 228 batches
took over 60 s. In that one case the 60 s now run from the last new batch that was acknowledged. The seed is among those that always run.
It later proved to be [the product's fault](slow-disk-of-one-node-hides-behind-its-host.md), and the allowance no longer covers it.

Seed 7020462 failed by the judge's mistake too. A node reached its pause limit, and stayed for 8 s to tell others. Meanwhile the other side of a partition
published, and the node was judged as if it had failed after that. A node that came to its end before there were any contigs was then judged like one that exited at once, which has since been undone.
In 7026454, the node that kept its manifest had itself recorded the end, and was paused for good before its exit. Its record now counts.
In 7026867, a node took 56 s to check its sick disk while its job ended. Its pause limit now runs from the end of that check, as the node's own does.
In 7064895, the only disk was wiped after publishing, and the new job rightly refused a finished evaluation in OUT. The judge knew only the words for an assembly.

An independent reading found three more excuses, which are gone. A sound host could be left out as soon as a client was about to close its stream, and now only once a team has
had all reads. Second copies went unchecked if the latest team was of one node, and now the team that has published counts. And a job with a stream could wait for a second host
or for witnesses although a surviving process had had all reads.

**Cost.** None.

**Independent check.** By reading. `needs.rs` is stricter than the excuses, except that it allows the new waits, which are the stated cost of succession and need a node that is gone for good.
The allowance for seed 937213 does lengthen a limit. It is sound: the reviewers had found the judge at fault for that seed, and it holds only for a lasting sick disk on one of two hosts, while new batches are acknowledged.

**A later check.** By reading, the corrections for seeds 7020462 and 7026454 are sound. That for 7026867 is too wide, since any node that is
still starting puts off the limit for all nodes, and has no limit itself. A serving job may now wait for either half of its team, so the
judge no longer demands that one of the two goes on.

**A later check.** The removal of three more excuses was checked only by reading, and each new condition about streams excuses less than the
old one. The check of second copies is now timed from the team that has published, as the promise is, so it would excuse a harm between that
team and a later one that never publishes. No limit, workload or seed of a test that must pass was changed.

**Independent check of the four seeds.** Each was replayed, and judged by what was promised before these changes.

- For 7020462 the judge was right, and the product at fault. A node that shares OUT with the publisher was promised success, and this one exited a second after the contigs
  were there. The excuse is undone, and [the node is mended](failing-node-misses-a-success-while-it-stays.md).
- For 7026454 the judge was wrong. It saw a node's record only once the process had ended, though the record is written before. The correction excuses only the node
  that has the record, and so is as strict. This is by reading, since the seed's timing has changed.
- For 7026867 the judge was wrong. The pause limit is for time without progress, and the check of the disk advanced. The node then gave up after its 150 s.
  The first correction was not as strict, as said above. The present one is, since each node has a limit of its own, and so has the check.
- For 7064895 the judge was wrong. A finished evaluation must no more be replaced than an assembly, and the refusal is accepted only under the same need as before.

That most of a team may be replaced while it is only cut off is rightly among what is not promised. The replacements see the same as they would if the old hosts were dead, and
must then go on, while the old ones are most of their team, and must go on too. It is also no new exception, but part of the earlier one for nodes that come back cut off with empty disks.
