# What PGAS assemblers do, and what we took from them

This is reading, not measurement. It comes from the source of HipMer (a 2017 copy), MetaHipMer2 (2.1), bale, HySortK,
Bruno and PaKman, and from their papers' abstracts. Their figures are their authors'; bytes per k-mer are our arithmetic
for k = 31 and reads of 150 bases. Our own measurements are in the other entries.

## The idea

In a partitioned global address space (PGAS: UPC, UPC++, OpenSHMEM) every process owns a slice of one large memory, and
any process may read, write or call into another's slice without a matching receive. A de Bruijn assembler fits this
well. Its one big structure is a hash table of k-mers, too large for a machine and accessed at random, so the table is
spread over all processes and a hash of the k-mer names its owner.

HipMer, the parallel Meraculous, set the pattern, and assembled wheat in under 40 minutes on 15,000 cores:

1. **Count.** Processes parse their share of the reads and send each k-mer to its owner, in bulk. A Bloom filter keeps
   first sightings out of the table, and a second pass over them makes the counts exact. A sketch made beforehand finds
   the k-mers so frequent that they would swamp an owner, and senders count those themselves.
2. **Build.** Each surviving k-mer is stored with the bases that extend it.
3. **Walk.** Every process picks a seed and follows extensions through remote memory, claiming each k-mer with an atomic
   operation. Walkers that meet take locks, and one hands its piece to the other.

MetaHipMer2 moved to UPC++ and remote procedure calls. Ownership follows the minimizer, so a run of neighbouring k-mers
travels as one string and a walk stays on one process for a while. A walker stops at a k-mer that another has stamped,
and the pieces are joined after a barrier.

Two things make this fast: a network that does one-sided operations in microseconds, and libraries that gather small
updates into large messages (upcxx-utils' aggregating stores; bale's conveyors, which route in two or three hops so that
a process needs tens of buffers and not thousands).

## What we took

| From | What | How ours differs |
|---|---|---|
| All of them | One table, each k-mer with an owner that does the work; phases between barriers | The address space is a map from shards to nodes, which can change. |
| MetaHipMer2, HySortK | Ownership by minimizer, and super-k-mers on the wire | Two bits a base. HipMer spends about 12 bytes on a k-mer, MetaHipMer2 7 and HySortK 1.8; our bar is 1.4. |
| HySortK | Many more partitions than processes, placed by weight | They are also what fits the cache, and what is recounted after a fault. |
| HipMer, HySortK | Senders combine hot k-mers | A poor guess at what is hot costs time, never a count. A minimizer that is heavy with *distinct* k-mers is split as well, which combining cannot fix. |
| upcxx-utils, conveyors | One byte budget for all destinations; relays when peers are many | Over TCP with TLS, with credits for back-pressure. |
| Bruno, PaKman | Joining in synchronous rounds, with nothing to race for | Priorities are hashed: PaKman compares raw keys and its log of a human genome shows 710 rounds. See [joining](joining.md). |
| HipMer | A cycle starts at its least k-mer | Strand, order and names are canonical too. |

## What we rejected

**The runtime.** A UPC++ or plain MPI job ends when one process does, and none of these assemblers outlives that: at
best the job restarts from the files of its last stage. Surviving a lost node is our reason to exist, so we pay for our
own transport and a small Raft group. It also leaves one binary that needs nothing from a cluster's administrators.

**Owner = hash modulo processes.** One process fewer moves nearly every key. With a map, only the lost shards move.

**Walking through remote memory.** A blocking round trip at each change of owner is tolerable on a Cray and not on
Ethernet. A lock or a claim held by a dead walker needs a recovery protocol of its own. And the winner of each race
decides strand and order, so two runs differ; MetaHipMer2's regression checks allow for drift. We want the bytes of a
single-machine run, because equality is the only test sharp enough to show that recovery lost nothing.

**Filters for singletons.** Most distinct k-mers are miscalls seen once, and a filter keeps them out of memory. But it
either needs a second pass (HipMer) or lets its false positives into the counts (Ray). Counting one small partition at a
time is exact in one pass, and only one partition's singletons exist at once.

**Approximate counts.** MetaHipMer2 stops counting at 65,535 and drops an insert that finds no slot. Both are reasonable
for metagenomes, but they rule out checking that every occurrence sent was counted.

**Tuning the network first.** In PaKman's log, all-to-all is about a tenth of counting and compaction. Even on
a slower network, most of the time is to be won in the processors.

## What they have that we do not

Scaffolding and gap closing, quality-aware extension of contigs, GPUs, and RDMA. On a supercomputer with a fast fabric
and no failures, a PGAS assembler pays for neither TLS nor a second copy of the reads, and we do.
