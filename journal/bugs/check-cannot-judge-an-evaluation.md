# `check` could not judge an evaluation

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In `slurm/check-cannot-judge-an-evaluation`, srun reported a failure after a task was killed, though
the evaluation was whole, and `check` refused it.

**Cause.** `check` took only the arguments of `assemble`, and the receipt did not say which assembly had been read.

**Fix.** `check` takes `--assembly`. The receipt has the stamp of each copy that the nodes saw, or the checksum of an
assembly in parts, and `check` compares those. One that is gone needs a name to vouch for it, as reads do.

**Test.** `check_judges_an_evaluation_by_its_reads_its_options_and_its_assemblies`. Without the fix, `check` does not
know the option.

**Cost.** The receipt has one more field. An assembly that has merely been touched or copied counts as changed, since no
digest of its bytes is kept.

**Independent check.** It broke in one case: [parts that had been edited passed](check-passes-an-evaluation-whose-parts-have-changed.md), which is fixed. `check` rightly refused
assemblies in another order, fewer of them, another k, fewer reads, a file that was gone, and one with a byte changed but its size and time of modification kept.
