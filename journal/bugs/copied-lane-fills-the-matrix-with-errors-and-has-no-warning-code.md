# A copied lane filled the matrix with errors

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** `count lane.fa lane.fa.gz` gave the threshold 2, so every error was present. Only the log warned.

**Cause.** The errors of the copies made a peak at 2, which was taken for the genome's.

**Fix.** Independent reads have a mixture of Poisson spectra, in which the square of c! n(c) is at most the product of its neighbours. Twice that at a count of 2 to 4 shows copies.
The threshold is then that of the spectrum without them, and the table has the warning `repeated-reads`. Unlike the comparison of the files' starts, this sees copies in any order or file.

**Test.** `the_errors_of_reads_that_are_given_twice_are_not_present`.

**Cost.** None. Copies of a small share of the reads are not seen.

**Mended again.** An independent tester of the fixes, a model, showed that thin mates that overlap make the same spike, and lost most of their column. An eighth of 1,000 drawn reads must now have an equal too. The test is `mates_that_overlap_are_no_copies`.
