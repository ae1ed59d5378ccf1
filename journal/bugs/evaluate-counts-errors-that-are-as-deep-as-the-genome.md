*Its fix has been replaced by [evaluating with one test](../evaluating-by-one-test.md). Its tests remain.*

# `evaluate` counted a deep molecule's errors as missing genome if they were as frequent as its k-mers

**Found by.** A developer, while mending other bugs.

**How it showed.** A circle at 20,000x lay beside a nucleus at 15x. The true sequences were called about a third complete, with a warning that named the cause, and the errors were counted as missing sequence. A later sweep found
the opposite too. The threshold could skip a nucleus together with the errors' peak, and an assembly that lacked half of it was then 100% complete, with no warning.

**Cause.** Completeness is Merqury's: the share of the k-mers beyond a threshold that the assembly has. Here no threshold parts the errors from the genome.

**Fix.** The 3k neighbours of each very deep k-mer are looked up, and those that errors explain are set apart. `kmer_completeness` stays Merqury's. If 3% of the solid k-mers are such neighbours, a second figure without them stands beside it in the log, on the page and in
`run.json`, and a warning says so. The threshold is lowered if a genome shows without them. If it still lies above much of the assembly, a warning says that.
This caused two bugs, with [young repeats](evaluate-hid-the-missing-variants-of-a-young-repeat.md) and with [traces of other DNA](evaluate-lowered-its-threshold-to-a-trace.md).

In 43 fresh samples with a nucleus, from 1,500x to 50,000x and with up to 1% of uneven errors, a second figure was given for 31. It was 92% to 100% for the true sequences, where Merqury's was 24% to 98%. For assemblies that lacked about half, it was within 4.2 points of the truth, and never over 1.7 above it.
In four, a nucleus of 60 kb at 15x still lay below the threshold, which is now a warning. Two molecules that were read alone, with very uneven errors, got a second figure of only 69% and 90%, and a third got only Merqury's, of 89%.

**What cannot be fixed.** One exact figure is impossible. A copy of the plastid in the nucleus that differs from it in one base has the very k-mers of an error there, and the same counts. So both figures are given, and the warning says what each can get wrong.

**A fix that was undone.** a3859485 gave only the second figure, took any neighbour up to a sixteenth of the count for an error, and cut a long search short. It hid a mitochondrion's missing variants, and called a true circle of 400 kb 10% complete. Now a neighbour
may have at most twenty times the mean count of an error, and a search is made in full or not at all. Beyond 67 million neighbours there is only Merqury's figure, with the old warning. The testers' three cases hold.

**Test.** `evaluate_knows_the_errors_of_a_noisy_molecule_and_warns_if_they_are_as_deep_as_the_genome` and `evaluate_does_not_skip_a_thin_genome_with_the_errors_of_a_molecule` fail without the fix.

**Changed tests.** The first of those now demands both figures, besides the warning. The script is gone, since it demanded that Merqury's figure itself leave the errors out.

**Cost.** It grows with the length of the deep molecule and with k. The undone fix measured a quarter more CPU time for a small search. Nearly the largest search, of 300 kb at k=61 in 600 MB, took 205 s of CPU on a busy machine, against 16 s, and kept within its memory. A tester's circle of 100 kb at 2,600x took about 4 times the CPU time at k=21, and 17 times at k=63. The nodes exchange a second spectrum.

**Independent check.** Beside plastids at 2,000x to 15,000x, the second figure was within a point of the truth for whole and for half
assemblies, whatever the nodes, after a killed node, and within the memory given. But the true variants of a young repeat are taken for
errors, so an assembly that lacked 32,815 k-mers was said to lack 1,574, which the old program had right. With very uneven errors the
threshold can fall to a trace or into the errors, and a true warning can be lost; a circle of 100 kb took 4 times the CPU time at k=21, and
17 times at k=63.
