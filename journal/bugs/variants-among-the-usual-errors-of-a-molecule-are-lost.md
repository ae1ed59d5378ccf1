# Variants that were hardly more frequent than a deep molecule's usual errors were lost

**How it showed.** A nucleus at 40x had five pieces of a plastid at 50,000x, each with one base of its own. Four of those bases were in no file, with no
warning, as at `9a3407d`.

**Cause.** At 50,000x each of the three errors at each base is in 26 reads, and the variant adds 32. A branch was kept as an alternate only if it had over twice
the count of a usual error.

**Fix.** A branch is kept if it exceeds the errors' mean by half a copy, or by what chance allows.

Twenty such pieces of a circle of 3 kb, on fresh seeds, with 0.2% errors unless the row says otherwise:

| Molecule and nucleus | Variants written before | Now | Alternates before | Now |
|---|---|---|---|---|
| 50,000x and 40x | 6 | 20 | 18 | 74 |
| The same from single reads | 4 | 20 | 15 | 89 |
| 30,000x, 20,000x and 10,000x, each with 40x | 16, 18, 14 | 20, 20, **18** | 42, 34, 12 | 65, 63, 26 |
| 6,000x and 40x, with 1% errors | 15 | 20 | 33 | 121 |
| 20,000x and 40x, with 1% errors | 0 | **17** | 0 | 260 |
| 20,000x and 20x | 7 | **17** | 24 | 203 |
| 50,000x and 15x | 0 | **10** | 0 | 297 |
| 50,000x and 40x, with errors that vary with σ = 1.5 | 2 | **7** | 783 | 1,441 |

**What cannot be mended.** The first sample still loses one of its five. That base is in 40 reads, while a mere error at another of the five places is in 38.
Take one nucleus that has the variant, and another that has the plastid's base there. Let the sequencer misread that base in 14 more reads of the second. No pair reaches
from it to the end of the copy, and even errors are on both strands, so the two samples give the same bytes, and both are ordinary draws. To write the variant for the first is to write
the errors for the second. [Two kinds of variant that the reads do show](some-variants-of-a-molecules-copies-are-still-lost.md) are still lost, and account for some of the figures in bold.

**Test.** `variants_that_are_hardly_more_frequent_than_a_molecules_usual_errors_are_written` fails without the fix.

**Changed tests.** `a_deep_molecule_is_whole_and_its_errors_make_no_contig` and `a_deep_molecule_is_whole_from_noisy_reads_and_from_single_ones` allowed no error among the
alternates. That is now less strict: where a usual error is in ten reads or more, one in twenty of them may be an alternate. What they demand of the contigs is unchanged.

**Cost.** More errors are alternates, as the table shows. The real reads of HG002, *Pseudomonas* and wheat give the same contigs.
