# Stages and checkpoints

## The problem

At `1e8ecc8` the driver was a fixed loop over rounds, inside the crate that also holds Raft and the batch store.

- A finished round was remembered only in memory. A job that was requeued in its last round began again from its first.
- Each attempt saved its carried contigs as a new source of batches, and the store never deleted any.
- The leader measured progress by the pair of k and phase, so a phase could come only once for each k, in a fixed order.
- Every function took the whole node, so nobody could add a step without reading about the store and the control plane.

## The design

The assembly is now a crate of its own, and its driver is a chain of stages. A stage's key is the digest of its name,
its options and the key of its input.

**The chain is evaluated backwards.** The obvious driver runs forwards, and asks at each stage whether its output
exists. That fails once superseded checkpoints are deleted: the first round finds nothing and runs, although the
third is on disk. It can be mended by keeping a log of all earlier stages in each checkpoint, but then a rerun with other
options can match the log and find the data gone. Asking the last stage first has neither problem.

**Checkpoints are files of their own, and not batches.** Reusing the batch store would have given second copies for
free. But a batch holds only bases, where later stages need counts and links; the store's segments mix sources, so
nothing could be deleted; and its rules for names exist to protect reads that cannot be replaced. A checkpoint can always
be computed again. So it needs only checksums, a second copy sent by an ordinary exchange, and no sync.

**A version tells attempts apart.** Two teams cut the same contigs into different parts. The scatter keeps one bit for
each part that it has received, so mixing the parts of two attempts would lose or repeat contigs. A checkpoint is used
only if one version is complete, and the k-mer table is tagged with that version.

**Phases are names.** Progress is a position, which is the stage's number in the chain and then the count of its phases.
A team that skips stages therefore reports the same positions as one that ran them.

`--unitigs` saves no checkpoint: its only round ends in writing the same data to OUT.

## What the reshaping cost

With stages, the public graph, the pool and the new coordination in place, and no new feature (`a701eef`), five runs in
turn with `1e8ecc8` gave the same bytes. Unitigs took 2.07 s against 2.06. The default took 7.12 s (6.81 to 7.52) against 6.78
(6.56 to 7.05), which is 5% more, for 1% more CPU time. Once k was chosen from a sample, the same assembly took 0.98 of the
old time ([the runs](first-with-pairs.md#the-time)).
