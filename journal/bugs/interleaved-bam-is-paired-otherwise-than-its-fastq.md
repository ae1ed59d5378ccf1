# Interleaved BAM was paired otherwise than its FASTQ

**Found by.** An independent tester of copies and of reading, a model.

**How it showed.** Under `--interleaved`, a BAM without mates' flags and with the SRA's names gave 1,996 pairs, where its FASTQ gave 2,000. One without any pair was accepted, where its FASTQ was refused.

**Cause.** Only runs of exactly two alike names were paired, and `SRR7.1` to `SRR7.4` are all alike. Nothing counted the reads that stayed single.

**Fix.** A run is paired in turn, as in a text. One at the edge of a span keeps its order in the file, and is paired in its group. The spans' counts are added up, and the file is refused by the rule for text if under a tenth of its reads are paired.
A last read without a mate stays an orphan, since the closing block shows that such a file is whole.

**Test.** `alignments_without_flags_give_the_pairs_and_the_orphans_of_their_text`, `single_reads_are_not_taken_for_interleaved_in_any_format`.

**Cost.** BAM of single reads can no longer be given with `--interleaved`, which `4d8eec97` ignored for BAM.
