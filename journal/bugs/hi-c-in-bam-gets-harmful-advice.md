# Hi-C in BAM was told to go among the ordinary reads

**Found by.** An independent tester of URLs, a model.

**How it showed.** `--hic a.bam,b.bam` said that the file was in a pipe, and advised what spoils the contigs.

**Cause.** Two files of mates are read as text, and BAM that is met as text had one message.

**Fix.** Files that are given as mates are looked at first, and the message says to convert them.

**Test.** `bam_and_cram_give_the_assembly_of_the_same_reads_as_fastq`.

**Cost.** None.
