*Its fix has been replaced by [evaluating with one test](../evaluating-by-one-test.md). Its tests remain.*

# `evaluate` lowered its threshold to a trace of other DNA or into uneven errors, and lost a true warning

**Found by.** A tester of [the fix](evaluate-counts-errors-that-are-as-deep-as-the-genome.md) that caused it, 5a7eda52.

**How it showed.** Beside a trace of 60 kb at 4x or 6x, a true circle of 3 kb with very uneven errors fell from 99% complete to under 5%. In another sample, two true molecules were 90.8% complete, and the warning that their errors are solid was gone.

**Cause.** The threshold was lowered to any peak that showed without the misread k-mers. The old warning was dropped whenever those had been looked for, even if the solid errors were not among them.

**Fix.** The threshold is lowered only if the assemblies have a tenth of the k-mers that this adds. Otherwise it stays, and a warning gives the `--min-count` that would take them in. The old warning is dropped only where a second figure is given.

**What cannot be fixed.** The reads of a trace are those of a thin nucleus. So an assembly that lacks nearly all of such a nucleus is called complete, with that warning, [unless the size is given](evaluate-ignored-the-size-of-a-thin-nucleus.md).

**Test.** `evaluate_does_not_lower_its_threshold_to_a_trace_that_the_assembly_lacks` and `evaluate_warns_of_solid_errors_that_its_search_has_missed` fail without the fix.

**Cost.** In such samples the threshold depends on the assembly. To compare two, give both to one command, or give `--min-count`. The old warning is again drawn by some assemblies that truly lack much sequence beside a molecule.

**Independent check.** The three original samples are 91% to 100% complete. Beside a deep circle, assemblies with 100%, 50%, 12% and 8% of a
nucleus at 15x had second figures of 100%, 52%, 16% and 12%, which are right.
