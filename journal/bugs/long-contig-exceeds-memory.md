# A long contig takes a node over `--memory` (open for a unitig of tens of megabases)

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** One contig of 40 Mb took a node to 212M of 58M (`disks/long-contig-exceeds-memory`). It now takes 86M.

**Cause.** Sampling each node's memory shows that a contig is whole, outside the pool, in every phase after counting. The search for contigs that others hold took four bytes for each
base, and publishing over two. Joining, cleaning, carrying, anchoring and sorting each hold two to five packed copies, at a quarter of a byte for each base.

**What was tried.** The first two now work on a long contig in pieces. That cannot be enough: in the least memory a node has about 13M to spare, and one
packed copy of this contig is 10M. The rest needs every record of a unitig or a contig to come in pieces, which was not attempted. Nor can it be refused at the start, since nothing
then tells how long a contig will be. Allow each thread about two bytes for each base of the longest contig.

**A second attempt.** The two highest peaks were then those of indexing the anchors, at 98M, and of spelling, at 93M. A long anchor is now indexed in parts, a chunk of the graph is read
into place, and sorting and spelling let go of a copy sooner. The contigs are the same. The peak is still 86M, and several other phases are over the limit too. Each
hop of a shuffle holds a record whole: in its bucket, in the outbox, in the message, in the frame that is received and in the next bucket. With twice the least memory, which is 116M for each node,
the same job stayed within it even before these changes.

**A third attempt** had the pool make room for the contig. A node with under twice its least memory does not watch its resident size. It was made to, so that near its limit it returned free memory
before each large allocation, and spilled a quarter of its pool. In one or two runs each, at the same CPU time, that gave these peaks for the worst of three nodes:

| Limit of a node | As it is | With the attempt |
|---|---|---|
| 58M, the least | 80M to 86M | 75M |
| 75M | 86M | 80M |
| 90M | 97M and 98M | 87M |

It was kept out. It changes how every job near its least memory spills, and still does not keep the limit, since the pool is then about 6M. Joining, cleaning and spelling are each over it, and
about 25M of the peak is the program's code. Nor can the least memory allow for the contig: all that is known at the start is that it is no longer than the reads together.

Two other ways were considered and not built. Refusing the job once such a contig appears would break the promise that a job which has started never stops for lack of memory, and would fail jobs that succeed today.
Mapping large blocks to files would let the system page them out, but what it read back would pass no checksum, so a bad disk could change a contig.

**Fixed for what long reads and mate pairs join.** Contigs and scaffolds are now [in pages](../long-contigs.md) from the moment that they are listed. The case above is a single unitig, which the graph
still holds whole. It takes 69M of 58M.

**Test.** `a_chromosome_that_long_reads_make_one_contig_of_keeps_within_the_least_memory` and `contigs_of_several_pages_are_compared_in_every_page` cover the pages.
[The script](../../tests/known/genomes/long-contig-exceeds-memory.py), with 64 Mb, is expected to fail. `a_long_sequence_is_never_held_whole_as_text` and
`each_kmer_is_in_one_run_whose_hash_it_has_alone_and_on_either_strand` cover the work in pieces.

**Independent check.** After the second attempt, six genomes whose one contig of 150 kb is indexed in parts gave the reference's files on
three nodes, at k of 21, 31, and 63 with 95. Memory was not measured.
