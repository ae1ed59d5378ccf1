# `evaluate` took the second file of a pattern for reads

**Found by.** An independent tester of the connectors, a model.

**How it showed.** With `--assembly out.*.fa`, an assembly with an error in 1,000 bases got a QV of 99.

**Cause.** The option takes one file, so the scaffolds became reads, and held every wrong k-mer. The guard knew only the very same file.

**Fix.** The first FASTA file of long sequences that directly follows an assembly must look like long reads. If its lengths are as even as those of HiFi reads, and not sorted, all such files together must have one and a half times the assembly's letters,
since one cell covers wheat only twice. Any other must have those, and a twelfth of all reads, where a pipe counts as 100 times the assembly.
If its sequences are many and not sorted, the next files count with it whose paths begin more like its own than the assembly's does, if they have eight times its letters together. If not, no pipe may be among the reads.

| Earlier fix | How independent testers, all models, broke it |
|---|---|
| Refuse the next file if it has under twice the letters | Alternate contigs before far longer primary ones passed, and thin lanes of short reads were refused |
| Judge all long files together, wherever they stand | Real long reads lifted a second assembly over the line. One ultra-long read, or a last file of four reads, was refused |
| Call lengths even by their spread alone | The first 4 MB of an assembly that is sorted by length are even. Three such files gave a QV of 99 for 30 |
| Call only a strict descent sorted | Polishing swaps neighbours, and some tools put the shortest first. Now 16 lengths that lie far apart must ascend or descend, and such a file is suspected even if it begins with short ones |
| Weigh only the first file of uneven lengths, and refuse it beside a pipe | 25x of Nanopore reads were refused in 15 files, or beside a pipe. `4d8eec97` took them |
| Add up the files of a like name, however few | Three versions of a second assembly passed for reads at 3x |

**Test.** `an_assembly_that_a_pattern_has_put_among_the_reads_is_refused_and_long_reads_are_not`, `nanopore_reads_may_follow_the_assembly_in_many_files_or_beside_a_pipe` and `what_is_no_assembly_is_refused_by_name`.

**Cost.** Few Nanopore reads in FASTA must be named elsewhere in the command. So must reads in FASTA that are sorted by length, if they are few or stand beside a pipe. `4d8eec97` read both. An assembly that is named elsewhere counts as reads, as it did in `4d8eec97`.

**What is left.** A larger assembly that was cut into even pieces passes for reads. It is the very file that 1x of accurate long reads can be, and those are a sound input.
[The script](../../tests/known/genomes/assembly-in-even-pieces-passes-for-long-reads.py) is expected to fail.
Unsorted short contigs pass too, if nine such assemblies are named more like each other than like the first, or if one has nine times its letters beside a pipe.

To weigh the files with like lengths together would need no names. But it would pass any four assemblies of one assembler, such as `k*/contigs.fa`.
