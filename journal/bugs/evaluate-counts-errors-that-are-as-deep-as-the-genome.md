# `evaluate` counts a deep molecule's errors as missing genome if they are as frequent as its k-mers (open)

**Found by.** A developer, while mending other bugs.

**How it showed.** In `figures/evaluate-counts-errors-that-are-as-deep-as-the-genome`, a circle at 20,000x lies beside a nucleus at 15x. The true
sequences are called about a third complete, with a warning that names the cause. So are others at 40x beside 50,000x, or beside 6,000x with 1% errors. Errors that
depend on the context cost 6 to 12%, since the most frequent of them are solid.

**Cause.** Completeness is Merqury's: the share of the k-mers beyond a threshold that the assembly has. Here no threshold parts the errors from the genome.

**What was tried.** [The errors' peak is skipped](very-deep-reads-give-false-figures.md) where it lies apart. The spectrum gives only an upper limit on the number of
the others, and subtracting that could hide sequence that is truly missing.

**A fix that was undone.** a3859485 looked up the 3k neighbours of each very deep k-mer, and left out those that errors explain. In 22 samples the true sequences were then 98.7 to 100% complete,
for a quarter more CPU time. But a tester found two new wrong figures. It hid a mitochondrion's missing variants, and gave 99.6% for a true 95.7% with no warning, since any neighbour with up to a sixteenth
of the count was an error. And a true circle of 400 kb fell from 100% to 10%, since only 17 million neighbours were looked up. The figure was also no longer Merqury's, as is promised.
What is left to try is to bound a neighbour by the rate of errors, to skip the errors' peak where the search is cut short, and to give both figures.

**Test.** [Its script](../../tests/known/figures/evaluate-counts-errors-that-are-as-deep-as-the-genome.py) is expected to fail.
