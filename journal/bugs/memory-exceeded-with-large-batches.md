# `--memory` was exceeded with large batches, and with very many small ones

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** With `--batch-size 512M` a node took 5.7 times the least memory that it had accepted (`known/memory-exceeded-with-large-batches`).
With `4K` it took 94M of 55M.

**Cause.** The least memory allowed each thread a batch of the default size, and nothing for the lists of batches.

**Fix.** A thread is allowed 3 bytes for each byte by which a batch is larger, and a node 2K for each batch of its share. FASTA was measured to
take 2.3 of those bytes, and a batch 1.8K. A node that finds larger batches in the job than its own command has sets the difference aside in its
pool, or refuses the job before anything is read. Nothing tells in advance how many batches a stream will have. Their lists are
set aside once they are known, in up to half of the pool.

**Test.** `the_least_memory_follows_the_size_and_the_number_of_the_batches` and `a_node_refuses_the_large_batches_of_another_if_it_has_no_room_for_them`.
Without the fix, a node took 96M of 55M in the first, and the second job was accepted.

**Cost.** The least memory rises as said: by 168M for each thread at `--batch-size 64M`, and by half of a node's share of the text at `4K`. With the default it rises by
a byte for every 2,048 bases, beyond the first 6 Gbases of each node.

**Independent check.** Batches of 32M and 64M stayed within the least memory, from gzip, from two pipes and from FASTA with reads of one
letter. A pipe of 420 MB at `--batch-size 4K` still took 114M of 62M, since the lists of a stream's batches have no bound.
