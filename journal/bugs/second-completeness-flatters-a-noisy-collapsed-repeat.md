# The completeness without errors flattered a collapsed repeat whose errors are as frequent as its variants

**Found by.** A developer, while mending [the same mistake where errors are rarer](evaluate-hid-the-missing-variants-of-a-young-repeat.md).

**How it showed.** In 4 of 24 young arrays, an assembly with one copy was 98% to 100% complete without errors, for a true 67% to 93%. They had 200 to 1,000 copies, and reads with 0.5% or 1% of errors.
Merqury's figure, of 44% to 63%, was as far too low, so the truth lay between the two. The warning gives both, and says that the second is too high if true variants are as rare as errors.

**Cause.** One error of such a repeat is in about as many reads as one copy of the genome, or in more. The variants then make no peak of their own, and are set apart with the errors.

**What was tried.** Looking for their peak mends only the repeats whose errors are rarer. Giving no second figure at all would bring back [a worse bug](evaluate-counts-errors-that-are-as-deep-as-the-genome.md).

A second attempt asked the counts in two other ways, in six arrays and six molecules of the same depths, with even and uneven errors. It was made again with a rate of errors that varies from read to read, as it does in real reads.

| Measure of the k-mers that are set apart | Arrays | Molecules |
|---|---|---|
| Their variance beyond chance, over the square of their mean | 0.05 to 0.29 | 0.00 to 1.11 |
| The errors that their occurrences imply for the rest of the reads, over those that are seen | 1.08 to 1.29 | 0.91 to 1.03 |
| The same where reads differ in their rate | 0.83 to 1.07 | 0.75 to 0.78 |

The first tells nothing. The second parts the two only if it is known how errors cluster in reads: a limit that spares the molecules of one row misses the arrays of the next. It would mend the script and hardly any real sample, and would take the right
second figure from an assembly that has the whole array. So it was not kept.

**What the reads cannot decide.** A variant that shares no fragment with another has the very reads of an error that is frequent at its place. What is left to try is for the others: true variants occur together in the same pairs, and errors do not.
That takes a further pass over the reads with their mates, which `evaluate` does not have, and was not built.

**Fix.** There is no second figure if many k-mers pass [the one test for errors](../evaluating-by-one-test.md) only narrowly, as the more frequent of such variants do.
Of 96 assemblies of arrays, none got a figure that was over 4 points off, against 15.

**Test.** `evaluate_gives_no_second_completeness_where_variants_lie_among_the_errors` replaces the script.
