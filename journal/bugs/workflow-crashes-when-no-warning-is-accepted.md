# The workflow crashed when no warning was accepted

**Found by.** An independent tester of ordinary use, a model.

**How it showed.** `--config accept=` gave an AttributeError.

**Cause.** Snakemake makes `None` of an empty value.

**Fix.** `accept`, `assemble`, `count` and `matrix` take that as empty.

**Test.** `test_a_sample_whose_assembly_is_refused_is_in_no_matrix_and_fails_every_goal`. It fails without the fix.

**Cost.** None.
