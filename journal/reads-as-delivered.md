# Text reads as they are delivered

**The problem.** Files were made with the traits that people report in public. At 4f0f696, four kinds gave far worse contigs with
exit 0: an index read paired as the mate (N50 3,248 for 64,712), Phred+64 (NGA50 8.6 kb for 55 kb on real PAO1 reads), both mates in
one read (7,841 for 299,972) and U for T. Many sound files were refused. Two constraints shaped every choice: the result may not depend
on how reads are split into files, and a text that 4f0f696 accepted must keep its batches, since those are saved.

## Phred+64

| Option | Why, or why not |
|---|---|
| Judge each file by its first records, as most tools do | It depends on the split into lanes. And an old lane joined to a new one with `cat` would lose every read of only `F`, which is Q6 in Phred+64 |
| Save both tails, and choose for the whole job | Nearly every ordinary read would have a second tail, so all digests change. Old and new libraries could not be mixed |
| **Judge each read by its own scores** | It cannot depend on anything else. It misses the poorest reads |

A read is Phred+64 if nothing is below `;` and its best score is `^` to `j`. In Phred+33 that would be a best score of 61 to 73. As far as we
know, short-read sequencers and mergers of mates stop at 60, and HiFi reads that get so far reach 93; no such files were at hand. With a tail
of `B`, a best score of 20 is enough. (PEAR does not stop at 60, so the first scores count too.)

Four real sets were encoded anew. Of the reads that have a tail, the best score was below 30 in none of 52,060 of PAO1, in none of 39 of wheat, and in
43 of 1,048 of HG002. The contigs of all four equal those of Phred+33 byte for byte.

## Glued mates

The header of such a dump (`length=300`) is that of true single reads too, and binned qualities show no step. The start of a file is
no sample either, since in a large genome its reads do not overlap. So the evidence is the k-mers of the whole input, sampled during the pass that
trimming makes anyway ([`glued.rs`](../crates/reads/src/glued.rs)). Pairs are not looked at.

Splitting the reads would be better than refusing them, if it gave the right result. It does not: a batch has only the low-quality
tail of the second mate, and PAO1 without quality trimming falls from 55 kb to 8.6. That would be a far worse assembly with exit 0 again.

Our first rule was only "k-mers here are not seen at other positions". Amplicons that overlap at their ends have just that profile, so the k-mers
at a joint must also be mostly singletons. Two failed cycles give a contrast of 16, so 25 is asked for.

Glued copies of the four real sets and of six simulated profiles were all refused, each with the exact joint. None of those ten was as single
reads, nor were four real sets of single reads from Debian (a phage, a deep virus, two of Nanopore). Not found: runs in which hardly
any first mates have the same length, and glued amplicons.

## Index reads

Only a file's reads tell that it is an index, so this is judged from its first 2,000, where files are paired. Index reads stay in the
job as single reads: leaving a file out would have to be remembered by every record of the inputs. Pipes cannot be looked at beforehand.

## Orphans in an interleaved text

A batch holds either pairs or single reads.

| Option | Why, or why not |
|---|---|
| Give an orphan an empty mate | The counts of reads and pairs are wrong, and the contigs differ from those with the orphans in a file of their own |
| A new format with mixed batches | Every user of pairs changes |
| **A further batch of single reads after each batch that has orphans** | Nothing else changes, and a text without orphans keeps its batches |

The price is that later ordinals depend on all earlier orphans, so one reader takes over from the first. Slices used to compare names when
a batch was put together. That is now too late: two orphans bring the pairs back to even places, and a later batch would be saved under a wrong
ordinal. So each slice's summary says whether its names pair up.

A text that is not interleaved would pass for orphans. It is refused if under a tenth of its reads are paired, or if four orphans meet their
name again. That also catches `fastq-dump --split-spot` with an index read, which would otherwise pair the first mate with the index. A lone read at the very end
used to be refused as a cut, and is now an orphan, since `samtools fastq` writes such texts.

## Wrapped FASTQ

No library was used for it. Batches are defined by the offsets of records, which libraries do not give, and the grammar needed few more lines.
The start of a wrapped record cannot be found from the middle, so such a file has one reader, and that must be known when it is opened. Hence
wrapping must begin in the first 64 KiB. All readers follow that rule, so they still agree on every text.

## Cost

For 250,000 reads on one thread, counted by callgrind, 4f0f696 takes 601.7 million instructions from gzip and this version 605.9. From plain
text it is 170.3 and 172.9. That includes parsing the first 64 KiB twice. For three million reads from gzip, both take 0.59 to 0.65 CPU seconds.
