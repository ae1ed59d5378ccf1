# `evaluate` did not flag an unpurged diploid, and had no way to settle its doubt

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Two haplotypes in one file, 1% apart, were taken for subgenomes, and nothing was called duplicated. The log stated the doubt, but named no remedy.

**Cause.** That file and its reads [are also a tetraploid's](unevenly-heterozygous-diploid-is-written-twice.md), and only `assemble` took `--genome-size`.

**Fix.** `evaluate` takes it too, and so does `check` of an evaluation. It chooses the peak of one copy, and with that the solid threshold and the amounts.
A size that fits no peak draws a warning. It is one of the job's options, so all nodes must agree on it, and it is in the receipt. No checkpoint depends on it.

**Test.** `a_given_size_says_whether_two_copies_in_one_file_are_duplicated` gets both answers at 0.5%, 1% and 2.5%.
`a_given_size_reaches_the_figures_of_an_evaluation` runs the command and `check`. Without the fix, the option was refused.

**Cost.** `run.json` of an evaluation has the new field `given_genome_size`.

**Independent check.** Two copies of 200 kb of rice, 1.2% apart in one file, have 169 kb called duplicated with the size of one, and 353 bases with the size of both or with none. Seven times the size draws the warning.
