# A host without reads publishes the last sample if two have one name (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** Hosts looped over samples with one `--job-name`. One that named no reads went on to the next sample before it had joined the first. It published the first sample in the next one's OUT, and all exited with 0.

**Cause.** A node is held only against what the job has recorded for its rank, which was nothing.

**What was tried.** [Nodes must now agree in `--run-id`](one-peer-without-keep-state-deletes-all-kept-reads.md), which mends it where each sample has an id. Without one, hosts that differ in reads and OUT look the same whether they mean one sample or two.

**Test.** [The script](../../tests/known/hosts/host-without-reads-publishes-the-last-sample-under-one-name.py) is expected to fail.
