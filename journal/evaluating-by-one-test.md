# Evaluating with the one test, and measuring on the assembly

**The problem.** `evaluate` took its depth, size and threshold from a profile of the spectrum, and had a search of its own for the errors of deep molecules, which was skipped
beyond 67 million neighbours. Each bug had added a rule to those. Two were still open: [a molecule that was complete without its nucleus](bugs/evaluate-still-calls-a-molecule-complete-with-the-true-size.md),
and [a second completeness that flattered an array](bugs/second-completeness-flatters-a-noisy-collapsed-repeat.md). With GC bias the size was 10 to 20% too small.

## Finding the errors

Every k-mer that was read three times gets [the test that cleaning uses](strands.md). Its strands are at hand, but its deepest neighbour may be on any node.

| Option | |
|---|---|
| Look up the 3k neighbours of each deep k-mer | The old way. It took up to 17 times the CPU time, which is why it had a limit |
| Look up those of each k-mer that the assembly lacks | Not built. A heterozygous sample has a tenth as many of those as bases |
| **Send both kinds to the bucket of their first half, on each strand** | Chosen. Neighbours meet in one of the two. Each k-mer travels twice, whatever k is, and the variants are tried in a table that is in the cache |

`plant` at 20 Mb against thresh's contigs, as three nodes, in the development build on a busy machine. The old search did not run on this sample.

| Before, after | User CPU s | MB received | MB resident |
|---|---|---|---|
| k=17, median of five | 14.8, 13.7 | 894, 918 | 1,513, 1,535 |
| k=63, median of three | 18.4, 20.4 | 545, 552 | 1,699, 1,816 |
| In the least memory, 180 MB, once | 18.7, 17.2 | | 161, 159 |

## Right or null

A variant of a young array can have just the count and the strands of an error, so the test alone called an assembly 85% complete that had 67%. But where variants lie among the errors, their
more frequent fellows pass narrowly. So there is no second figure if 3% as many k-mers as remain solid pass with less than twice the count that they need, or fail by their strands although they were assembled.
The latter also covers reads of one strand only.

Half of these 96 samples were run during the work, and one of them changed the choice of the depth. The other half were new at the end. Each had a nucleus at 12x to 50x, and 0.2 to 1% errors, even or uneven. It was judged as a whole, and without half of its nucleus or with one copy of its array. Right means within 4 points.

| Before, after | Second figure right | Second figure wrong | None, and the first is right | None, with a warning | None, and no warning |
|---|---|---|---|---|---|
| Circles at 1,600x to 16,000x | 62, 48 | 0, 0 | 33, 28 | 1, 20 | 0, 0 |
| Arrays | 25, 36 | 15, 0 | 16, 18 | 19, 42 | 21, 0 |

The price is in the circles. With errors of about 1% that are also uneven, many pass narrowly, and the second figure is null where the old one was right. And where a circle's errors have a peak at over a fifth of the genome's depth,
the first figure now counts them, as Merqury's does.

## The depth and the size

The depth of one copy is the one that explains most positions of the assembly, each by its copies, and most of what it lacks. Two or more copies that are under 0.8% apart are then taken for haplotypes.

| Wrong guess | How it showed |
|---|---|
| The depth is the mean count of what the assembly has once | A contaminant or a second haplotype in the assembly halved it. Only 25 of 48 of thresh's own assemblies were within 5%, against 37 before. The depth is now the top of the peak, and only the size uses the mean |
| The top is that of the k-mers | Alleles pulled it down by a fifth at 15x. Among the occurrences they weigh half as much |
| The heaviest peak of the spectrum is the place to start | A deep contaminant and the k-mers that three subgenomes share outweighed the peak of one copy |
| A peak below the genome's is a contaminant, and does not count towards the size | GC bias makes such a peak too, and the size stayed 11 to 14% too small. Now all that the assembly has counts, down to an eighth of the depth. So a contaminant that was assembled counts with its length |
| The mean should include repeats with five copies or more | It gained at most 2 points under GC bias, and lost 8 at 13x. It is in the history |
| The survey that `assemble` measures should serve here too | It was fed with windows of 500 k-mers. For true genomes with GC bias it was within 1%, but for thresh's contigs up to 9% too small, 9% too small at 13x, and 6% too large for a heterozygous sample. It needs the forks and links of a graph. The two share the test and the rate of errors instead |

Ten ordinary samples of 5 Mb, of a seed that had not been used, with thresh's contigs. The size is over the truth. The last six have 4% of their reads from organelles, which count, so 1.04 is right for them.

| | Wheat | Deep | Satellites | Outbred | Inbred | Heterozygous | 13x | GC bias | Strong bias | Tagmented |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 0.99 | 0.99 | 1.12 | 1.00 | 1.00 | 0.99 | 0.77 | 0.90 | 1.18 | 0.81 |
| After | 0.99 | 0.99 | 1.12 | 1.00 | 1.05 | 1.05 | 1.03 | 1.03 | 1.02 | 1.02 |

The QV is as it was. The completeness was the same to the last digit in the first eight, and 0.2 and 0.6 points higher in the last two, whose thresholds follow from their depths. None drew a warning.
A tenth of the reads of the sample with satellites are adapter dimers, which `evaluate` does not trim, and whose k-mers are too frequent to have strands. At 3 Mb some still had, and the size was 1.06.

In 48 further samples with contaminants, circles and arrays, the depth was within 5% for 42 true genomes against 37, and for 38 of thresh's assemblies against 33.
Real reads of 150 kb of wheat at 13x gave 146 kb, against 105. Those of 100 kb of *Pseudomonas* and of a human gave 104 and 100 kb, and all three the same completeness as before.

## Lines, without tests

| | Before | After |
|---|---|---|
| Rules for errors, besides the shared test of 104 lines | 99 | 69 |
| The other rules of an evaluation | 301, and the profile of 1,398 that `assemble` shared | 492 |
| The warnings, the meanings and the amounts | 341 | 248 |
| Finding the errors across nodes | 62 | 168 |
