# The bounds of the stages for HiFi reads, and of what carries them

## The problem

[A packed field overflowed](bugs/many-lanes-of-hi-c-crash-node-after-node.md) in a job of 94 Gb, and a release does not check for overflow. [Those of chromosomes](bounds-of-chromosomes.md) have a list of their own.
This one has the packed fields and narrowing casts of `hifi`, `shuffle`, `exchange`, `cluster` and the contigs of `graph`. They were read against **100 Gb at 40x of HiFi reads of 15 kb, on 1,000 hosts, in 10,000 lanes.**
That has 270 million reads and a million batches. The needs were calculated, not run. The stages of short reads have not been read in this way.

`thresh_dna::narrow` is the one function that narrows and checks. A field that a stated limit keeps far from its bound keeps its plain cast, since many are in inner loops.

| Field | Bound | The job needs | What keeps it so |
|---|---|---|---|
| The id of a read, and a vertex | 2^31 reads | 2^28 | Refused once the reads are numbered, with exit 1 |
| A token's place in its read, with the strand | 2^15 tokens | 2^13 at the longest | Reads are cut at 2^20 bases and `MOST_TOKENS` |
| The count of a seed, the support of a read | 2^16 | | They saturate |
| A batch's number; a read's place in its batch | 2^32; 2^28 | 2^20; 2^9 | That would take a `--batch-size` of gigabytes |
| The number of a tile; its place in its draft | 2^32; 2^24 | 2^21; 2^17 | A tile has 100,000 compressed bases |
| The number of a draft | 2^32 | Under the number of reads | |
| The id of a bucket | 2^32 | 2^21, for groups | A bucket of groups has 128 reads |
| The list of a contig, in a run | 2^22 | 2^18 | Checked |
| A rank | 2^16 | 2^10 | `--nodes` allows 4,096 |
| The ordinal of a stream's batch | 2^26 | 2^20 | Refused at `submit` |
| Places in a bucket, a message or a list | 2^32 words | 2^20 | Sized by the pool |
| A place in a draft, for purging | 2^31 compressed bases | A contig of 3 Gb would reach it | **No limit.** Repeats end contigs long before |
| A place in a contig, in a `Visit` | 2^32 bases | Likewise | Checked |

## What grows on every node

Three bits for each read, which is 100 MB. And the word that tells each node which tile wants a read, which is 2 GB, in the pool.
