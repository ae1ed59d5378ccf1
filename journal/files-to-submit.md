# Files ready to submit

Contigs were numbered in the order of a hash, an eighth of those of `plant` were parts of others, and what only the other
haplotype had was in no file. The target has 8.6 million contigs on 240 hosts, so no node may hold more than its share, and
the bases should cross the network no more often than before: once to be spelt, and once to be sorted.

## Alternates

An anchor that is set aside as the other allele is written to `alternates.fa`. On the rice F1, at `5d4fd46`, where 6.2% had
been absent:

| Least length | Share of the contigs' length | Absent, % |
|---|---|---|
| 200 | 42.1% | 0.29 |
| More than 2k k-mers, which is 249 bases (kept) | 32.5% | 0.37 |
| 300 | 27.4% | 0.45 |
| 400 | 21.1% | 0.67 |

Three other sets of reads gave 0.23, 0.64 and 0.17% with the rule that was kept, so one missed the aim of 0.5%. Its absent
stretches were not lost: the contigs held 88 to 100% of the 31-mers of 19 out of 20. The scorer's aligner drops a short
secondary alignment of a long contig. That grows with the contigs. At `e27f113`, where rice has an N50 of 41 kb and alternates
of 22%, the scorer finds 1.83% absent, and 0.17% if its aligner keeps those alignments (`-p0.01` for `-p0.3`).

An alternate knows only which ends set it aside. Contigs now carry the list of their unitigs through the sort, at 16 bytes
each, so two small shuffles turn those ends into a contig and a position. That placed 1,043 of 1,098 alternates of rice,
361 of them at both ends. It also made one shuffle of `graph.gfa` needless.

## Longest first

A histogram of lengths takes the place of the reduction that chose the layout. It maps a length and a hash to a share of
all bases, in order, and that share picks the bucket. The first version had 64 classes to an octave and spread each evenly
over its lengths. A test with 95% of the contigs at 201 bases, which is the length of an allele at k=101, left three of
eight nodes with nothing. Lengths under 2,048 now have a class each.

## Contigs that others hold

Of 9,908 contigs of `plant` at 20 Mb, 1,204 were parts of others. All were under 400 bases, and 1,195 were bare unitigs.
Three designs were weighed on paper, and only the last was built.

| Design | Why, or why not |
|---|---|
| Ask the extensions' paths which repeats they ran through | It costs nothing, but misses unitigs that are no anchors, and ties the result to every rule of the layout |
| Give every node a filter of the short contigs | Some megabytes would go to each node, which is not its share |
| Send minimizers to their owners, and compare checksums | It is exact, and costs 8 bytes for about 60 bases |

A short contig asks about the minimizer in the middle of its own unitig. No other unitig has that k-mer, so a repeat with
thousands of copies is asked about once. None of the 8,516 contigs that are left is part of another.

The window was at first as short as the shortest contig. Under `--min-contig-len 0` that made every k-mer a minimizer, and a
node went over its memory. Sequences of fewer than 64 k-mers are therefore not looked for.

## The table

The depth in reads is `km` times the read bases over the occurrences of solid k-mers. That allows for errors too, and gives
39 on the longest contigs of rice at 40x. The flags are guesses. A first rule asked an organelle for four times the genome's
depth, and missed a mitochondrion at twice. Thin contigs of 500 bases or more drew 42 false flags of contamination among
8,516, nearly all short and most rich in GC, so the least length became 800.

## One file from all hosts

A draft's name is unique, so a node that can open it shares rank 0's filesystem. Clients of NFS may write back whole pages,
so a node on another host writes only whole blocks of 64 KiB, and sends the two ends of its range to rank 0. Rank 0 reads one
block of each range back, which shows a filesystem on which the last host to close a file wins. All this was tested with four
host names on one machine, and never on a network filesystem. All results are now written in one exchange and one sync.
