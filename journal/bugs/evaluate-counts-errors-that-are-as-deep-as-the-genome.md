# `evaluate` counted a deep molecule's errors as missing genome if they were as frequent as its k-mers

**How it showed.** A circle at 20,000x lay beside a nucleus at 15x. The true sequences were called about a third complete, with a warning that
named the cause. So were others at 40x beside 50,000x, or beside 6,000x with 1% errors.

**Cause.** Completeness was the share of the k-mers beyond a threshold that the assembly has. Here no threshold parts the errors from the genome.

**Fix.** The 3k neighbours of each very deep k-mer of the reads are looked up. If together they are no more frequent than errors explain, those with up to a
sixteenth of its count are *misread*. Otherwise it is a repeat's, and only those are misread whose count a usual error reaches. Misread k-mers are not solid, and
the threshold and the estimates follow from the others. This depends on the reads alone, so an assembly without the plastid is not charged with its errors. The warning is gone.

A circle of 2.5 kb, on fresh seeds, with 0.2% errors unless the row says otherwise. σ is that of errors whose rates vary log-normally with the context.

| Sample | The true sequences, before | Now | A part of them, now | Its true share |
|---|---|---|---|---|
| 20,000x beside 15x | 45.1% | 100.0% | 35.0% | 35.1% |
| 50,000x beside 30x, with 1% errors | 1.9% | 100.0% | 12.8% | 12.9% |
| 3,000x beside 10x, with 0.5% errors | 32.2% | 100.0% | 76.8% | 76.5% |
| 30,000x beside 30x, at `-k 41` | 45.1% | 100.0% | 12.8% | 12.9% |
| 20,000x beside 30x, σ = 1.5 | 78.2% | 100.0% | 35.1% | 35.1% |
| 50,000x beside 15x, σ = 2 | 77.7% | 99.7% | 12.8% | 12.9% |
| 20,000x alone, σ = 1.5 | 93.4% | **98.7%** | | |
| 30,000x beside 40 kb and eight copies of itself that are 2% apart | 30.4% | 100.0% | **69.5%** | 67.0% |
| No circle, but 1,000 copies of a repeat, each 0.3% from their ancestor | 94.4% | 99.8% | 9.2% | 9.2% |
| The same with 100 copies, beside 40 kb | 100.0% | 100.0% | **48.3%** | 45.5% |

**Test.** `evaluate_knows_the_errors_of_a_molecule_although_they_are_as_deep_as_the_genome` fails without the fix.
`evaluate_does_not_take_the_variants_of_a_collapsed_repeat_for_its_errors` guards the other side.

**Changed tests.** The first replaces one that demanded the warning for the same reads.

**Cost.** Up to 17 million lookups in three more exchanges, if the reads have k-mers of 1,000x or more. A plant of 8 Mb with 35% organelles took 14 s of CPU time instead of 11.
A true variant that is one base from such a k-mer, and no more frequent than its errors, is not judged, which flatters the two parts in bold. `run.json` has the new field
`kmers_misread`. Where that is not zero, the completeness is no longer Merqury's, which `copies.tsv` still gives. The real reads of HG002, *Pseudomonas* and wheat have none, and keep their figures.
