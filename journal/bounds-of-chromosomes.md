# The bounds of the stages that build chromosomes

## The problem

94 Gb of HiFi and Hi-C on 240 hosts [panicked](bugs/many-lanes-of-hi-c-crash-node-after-node.md) in `place`, and nothing behind that had run at such a size.
So every packed field, narrowing cast and count in `crates/chromosomes` and `rules/src/chromosomes` was read against one job:
**100 Gb in chromosomes of 13 Gb, each perhaps one contig, on 1,000 hosts, with 10,000 lanes and 100x of Hi-C.** That has about 67 billion mates, 2.5 million batches and
33 billion contact ends, of which one chromosome has 4.3 billion. These needs were calculated, not run.

## What could be reached

| Field | Its bound was | The job needs | Now |
|---|---|---|---|
| The id of a mate | Batches times lanes under 2^27 | 2^34.5 | Batches times the mates of the largest, under 2^55. It needs 2^36. The lane follows from the batch |
| The ends of a contig, in `Profile` | 2^32 | 2^32 | 64 bits, so a profile takes 16 bytes for each kilobase |
| A place in a part, in `Link`, `Layout::new`, the turns and the audit | 2^32 ends | 2^32 | 2^36, checked. A link still has 12 bytes |
| The votes of a piece for a label, which are tripled | 2^32 | Up to 2^33 | 64 bits |
| The number of regions | None. But a label grew a scaffold of 2^17 ends, and the backbone takes none under a 32,768th of all | With over 2^32 ends, short contigs would have stayed unplaced. That is 16 Gb at 100x | At most 1,024. Larger regions are ordered by a sample |
| The counts of the lanes | 32 bytes for each lane and bucket, outside the pool | 5 GB on a host | One table for each node, and one for each thread |
| The sections | 120 bytes on each host, for the hosts times the pages of the fullest | 1.5 GB | Only the pages that exist: 12 MB |

## What cannot be reached

| Field | Bound | The job needs |
|---|---|---|
| A `Site`; a `Hit` | 2^63; 2^55 bases | 2^37 |
| The place of a seed in its mate | 256, where seeds end | 255 |
| The number of a part in a problem | 2^24, checked | A region has about 10,000, and the backbone at most 32,768 |
| A place in a scaffold, in the key that sorts targets; the classes of distances | 2^40 ends | 2^35, if all were one scaffold |
| Places in a page | 2^32, checked | 2^21 |
| The id of a bucket | 2^32; checked for tiles | 2^24 for hits, and 2^17 for tiles |
| Areas and products of ends | 2^127 | 2^70 |
| Gains, which are sums over a sample | 2^63 | 2^39 |
| The contacts of two ends, of wings, tips and bins, and the cells of a picture | 2^32 | 2^22, the size of the samples |
| A length or a weight times `MOST_SCAFFOLDS` | 2^64 | 2^52 |
| Keys of seeds and of pixels | 64 bits of hash | About ten pairs collide. Each costs a seed or a contact, the same on any team |

## What still grows

- One thread profiles a contig, and takes all its ends. For one of 13 Gb that is 200 MB outside the pool.
- The tables of the pages have an entry for the hosts times the pages of the fullest, of about 50 bytes. That is 650 MB if one of 1,000 hosts has a contig of 13 Gb.
- The backbone has a sample of 4 million contacts, which is 40 for each megabase of 100 Gb. Its window is then tens of megabases wide.
