# Versions of a batch, in place of witnesses

**Provisional versions are gone.** [Bindings](bugs/later-client-displaces-acknowledged-reads.md) now decide which reads a stream takes.

**Problem.** [Witnesses](witnesses.md) let a team refuse other reads under a batch's name while both of its holders were
away. They took a third synced write for every streamed batch, a synced note on every member in every epoch, two
commands and a field in the job's state, and a proof about quorums of our own. They also needed exactly one team to be
trusted at a time, which the simpler coordination no longer guarantees. And a job that lost three nodes at once
acknowledged nothing until they were started again.

**Idea.** Other reads do harm only if they replace the true ones. So never replace anything: key a replica by source,
ordinal and digest, and let the closing of the stream say which version counts.

**Options.** Only the last was built. The others fail on cases that the fault tests already had.

1. *Let the closing checksum choose.* It is a sum over all batches, so choosing among versions is a subset-sum search,
   with 2^n candidates for n contested names.
2. *Put every digest in the job's state.* That is 8 bytes a batch, 1.4 MB at the target's size, sent by the leader to
   every node each time that a stream closes.
3. *Accept every version, always.* Then a user who submits the wrong file by mistake is never refused, closes the
   stream, and the acknowledged reads can no longer finish the job.
4. *Refuse whatever differs from a version that the team holds.* Then other reads that got in while two nodes were away
   keep the true batch from being sent again.
5. *As 4, but a version that may be standing in for a batch on absent nodes is provisional, and keeps nothing out.* The
   client closes with the list of its digests, which every member checks and syncs. The job's state keeps only the
   list's checksum, so a list certifies itself and any member can pass it to a newcomer.

A version is provisional if two or more nodes are absent and its ordinal is a gap in what the team holds, or just beyond
its end. Later batches are not, so a job that has lost many nodes still refuses a wrong file at once.

**The hole with a single loss.** A write that reached one node and was never acknowledged once displaced the
acknowledged batch, because the later version won and the other was forgotten. Now neither is forgotten, and the list
decides. `a_batch_that_is_sent_again_outranks_other_reads_that_came_in_between` passes unchanged.

| | Witnesses | Versions |
|---|---|---|
| Synced writes for a streamed batch | 3 | 2 |
| Synced writes at the start of an epoch | 1 on every member | none |
| Synced writes to close a stream | none in the store | 1 on every member |
| Commits before a new team acknowledges | 2 | 1 |
| Three nodes lost at once | The stream pauses | The stream goes on |
| Other reads while both holders are away, open stream | Refused at once | Saved, and refused at closing once a holder is back |
| The same, closed stream | Refused at once | Refused at once |
| Two teams at once | Only one may acknowledge | Both may, and nothing is lost |

The simulator's forger sends other reads under acknowledged names all through a run. Seeds 0 to 23,999 passed when
this landed, with 1,093,468 forgeries refused and 19,907 saved beside the true batch.

**What it cannot do.** If a second client's reads differ *only* in batches whose holders are both away, and it closes the
stream before one is back, the job assembles that client's reads, and the first client is refused when it closes.
Witnesses prevented that for up to two absent nodes. The same goes for a version that was written once and never
acknowledged, since nothing shows which of two such versions was.

**A smaller fault, mended here.** Any read error made the store forget a replica until the node restarted. Now only a
wrong checksum does. A replica that merely cannot be read is left out of the inventory, so that the team uses the other
copy, and is tried again at each later inventory.

## A segment that cannot be read at the start

A fresh seed of `bursts_of_faults_lose_nothing` (2410049) paused for batches that were sound on two disks. Their nodes had started
while reads failed, and a store looked through its segments only once. Only replicas that had already been listed were tried again.
The store now remembers the gaps, and tries those too at each inventory. A scenario for this failed 10 of 24 seeds before, and passes 200 of 200.
