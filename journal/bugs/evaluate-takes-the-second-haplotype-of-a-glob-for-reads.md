# `evaluate` took the second file of a pattern for reads

**Found by.** An independent tester of the connectors, a model.

**How it showed.** With `--assembly out.*.fa`, an assembly with an error in 1,000 bases got a QV of 99.

**Cause.** The option takes one file, so the scaffolds became reads, and held every wrong k-mer. The guard knew only the very same file.

**Fix.** Any FASTA file of long sequences among the reads must look like long reads, wherever it stands. None of its sequences has a fifth of its first 4 Mb.
All such files together have over one and a half times the assembly's letters. And either their lengths are as even as those of HiFi reads, or they are a twelfth of all reads.
The size alone would not do, since one cell of HiFi reads covers wheat only twice.

The first fix parsed the arguments again, and refused a small FASTA file that directly followed the assembly. Another tester, a model, got past it with alternate contigs before primary ones of over twice their length.

**Test.** `an_assembly_among_the_reads_is_refused_wherever_it_stands_and_long_reads_are_not`, and `what_is_no_assembly_is_refused_by_name`.

**Cost.** Very few long reads in FASTA must be left out, or come through a pipe, which is not looked at.

**What is left.** A larger assembly that was cut into even pieces passes for reads. It is the very file that 1x of accurate long reads can be, and those are a sound input.
[The script](../../tests/known/genomes/assembly-in-even-pieces-passes-for-long-reads.py) is expected to fail.
