# `evaluate` took the second file of a pattern for reads (open in part)

**Found by.** An independent tester of the connectors, a model.

**How it showed.** With `--assembly out.*.fa`, an assembly with an error in 1,000 bases got a QV of 99.

**Cause.** The option takes one file, so the scaffolds became reads, and held every wrong k-mer. The guard knew only the very same file.

**Fix.** A FASTA file that directly follows the assembly is refused if it has at most twice its letters, or is named `contigs.fa`, which follows the far smaller `alternates.fa`. Its size alone would not do, since one cell of HiFi reads covers wheat only twice.

**Test.** `what_is_no_assembly_is_refused_by_name`, which fails without the fix.

**Cost.** So few reads in FASTA must be named elsewhere in the command. Another assembly that is named elsewhere still counts as reads.

**Still open.** Another tester, a model, got past it with alternate contigs before primary ones of over twice their length. A higher limit would refuse a few HiFi reads, and nothing else was tried. [The script](../../tests/known/genomes/pattern-still-puts-a-larger-assembly-among-the-reads.py) is expected to fail.

**Later.** Reads of exactly twice the assembly were refused too, which `copies_of_an_assembly_that_differ_in_their_middles_are_not_evaluated` showed. They pass again.
