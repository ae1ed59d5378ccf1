# An assembly in FASTQ, or thin HiFi reads, lost the k-mers that they have once

**Found by.** Two independent testers, both models. It is a regression of `5885210a`.

**How it showed.** Under `--min-count 1`, HiFi reads at 2x of a genome with 40% repeats got the threshold 2. So did polished contigs in FASTQ, with no warning. `4d8eec97` gave both 1.

**Cause.** Input with qualities kept its singletons only if two thirds of its windows were shallow, which those of repeats are not. And it was never in doubt.

**Fix.** The signs that serve FASTA count too: genes between repeats, or a polyploid's spike. The errors are judged on windows of depth 3 and 4, since deeper ones are often diverged repeats.
Long input that is likelier an assembly, and neither clearly accurate nor clearly noisy, is in doubt, and a matrix asks for its threshold.
At first a spike at depth 1 was enough too, and so were a few unique windows with deep ends. A tester, a model, showed that the worst of deep Nanopore reads give both, so that their errors were present. Those are now in doubt.

| 60 fresh inputs each, in FASTQ | Wrong in `4d8eec97` | Wrong before | Wrong | Refused |
|---|---|---|---|---|
| Assemblies, up to 90% repeats and 6 subgenomes | 3 | 32 | 3 | 13 |
| HiFi at 0.5 to 3x | 12 | 46 | 7 | 2 |
| Noisy or deep long reads, most with a contaminant | 34 | 0 | 0 | 1 |
| Reads of 8 or 40 kb at 3 to 30x, with 1 to 5% errors | 50 | 0 | 0 | 5 |
| Reads at 10 to 30x, most of mixed quality | 40 | 0 | 0 | 9 |

**Test.** `thin_accurate_long_reads_keep_their_singletons_among_repeats` and `a_repetitive_assembly_with_qualities_does_not_pass_for_reads`. `the_worst_of_deep_noisy_reads_do_not_pass_for_genes` has the other side.

**Cost.** Long reads at about 3x with 1 to 3% errors, or deeper ones of very mixed quality, may need `matrix --min-count`, if they were counted with `--min-count 1`. So may a fifth of repetitive assemblies in FASTQ.

**What is left.** A few copies of a repeat that differ by a tenth are, letter for letter, a few reads with 5% errors. And with 90% repeats, HiFi at 3x has too few unique windows to be told from deep reads.
[A script](../../tests/known/panels/assembly-of-old-repeats-in-fastq-passes-for-reads.sh) is expected to fail.
