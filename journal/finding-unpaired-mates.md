# Finding mates among single reads

**The problem.** Mates that are given as single reads make contigs of a tenth of the length. The first names of a command's own files show that, but not after `cat R1 R2`, nor in pipes, streams or on several hosts.

| Option | Why, or why not |
|---|---|
| Warn whenever many reads are single | True single reads and merged mates would always be warned of |
| Look for the first names in the rest of each file | Three readers and the clients would have to, and batches keep no names for a resumed job. Lanes of a simulator share names too |
| Compare the first and the last names of a file | The end of gzip cannot be read by itself, and the SRA's names do not say which mate they are |
| Hold the start of a lane against its middle | `cat *.fq.gz` of several lanes puts the mates elsewhere |
| **Place the first reads in the graph, and look for a row of reads that face them** | It needs only the saved batches |

Only the last was built, in [`unpaired.rs`](../crates/assembly/src/unpaired.rs). It takes 256 reads of each of the two lanes with the most single reads, and seeks up to 65,000 of the words within 1,000 bases. A fixed eighth of them was too few among the short unitigs of a plant.
A fixed threshold would not do: in a genome of a few kilobases, or among reads that are sorted by position, many fit in every row. So the best row is held against the third best.
At first the nodes exchanged the words, some 400 kB, and a simulated job on links of 25 kB/s missed its deadline. They now exchange the bases.
Mates whose order differs, as after filtering each file by itself, are not found.
