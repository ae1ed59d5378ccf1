# A host without reads publishes the last sample if two have one name (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** Hosts looped over samples with one `--job-name`. One that named no reads went on to the next sample before it had joined the first. It published the first sample in the next one's OUT, and all exited with 0.

**Cause.** A node is held only against what the job has recorded for its rank, which was nothing.

**What was tried.** [Nodes must now agree in `--run-id`](one-peer-without-keep-state-deletes-all-kept-reads.md), which mends it where each sample has an id. Without one, hosts that differ in reads and OUT look the same whether they mean one sample or two.

**What no fix can do.** In a sound job, two hosts name the reads and give `-o /scratch/out`, and a third collects the results with `-o /results/s1`. In the other history, the third host means the next sample. The commands,
the disks and the messages are the same, and it must publish in the first and must not in the second. A rule that refuses a node with no reads and an OUT unlike all others was weighed. It refuses the first history, which the manual allows,
and still lets a host through that names a lane of the next sample. A client that is given only the name likewise sends the same bytes whichever sample it means. The name is the one thing that says which is meant.

**Test.** [The script](../../tests/known/hosts/host-without-reads-publishes-the-last-sample-under-one-name.py) is expected to fail.
