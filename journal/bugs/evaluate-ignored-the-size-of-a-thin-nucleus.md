*Its fix has been replaced by [evaluating with one test](../evaluating-by-one-test.md). Its tests remain.* (open in part)

# `evaluate` called an assembly complete that lacked a thin nucleus, even if the size was given

**Found by.** A developer, while mending [the opposite mistake](evaluate-lowered-its-threshold-to-a-trace.md).

**How it showed.** A nucleus of 28 kb at 15x lay beside a circle of 2 kb at 6,000x. An assembly of the circle alone was over 99% complete, for a true 7%, with a warning that gave no figure. `--genome-size` changed nothing.

**Cause.** Thin sequence among the errors of a deep molecule counted only if the assembly had a tenth of it.

**Fix.** It also counts if a given size needs it. Without a size, the warning gives the completeness that the assembly has if that sequence is the genome's.
Of eight fresh assemblies that had a molecule and a twentieth of a nucleus, six were called complete even with the true size. With it, all are now within about a point of the truth.
The estimated size counts each copy of the molecule, so the true one still draws the warning that it fits no peak. For a nucleus of under about four times the molecule's length, [the bug stayed open for longer](evaluate-still-calls-a-molecule-complete-with-the-true-size.md).

**What the reads cannot decide.** The same reads and the same assembly are those of a whole virus beside a trace of its host, which is rightly complete. So no default is right for both, and the promises now say so.

**Test.** `evaluate_does_not_lower_its_threshold_to_a_trace_that_the_assembly_lacks` now also demands the second figure in the warning, and judges the same bytes with each of the two sizes. It fails without the fix.

**Independent check.** With a nucleus of six times the molecule's length or more, the true size gave the true completeness, and so did the
warning without a size, also if the assembly had a little of the nucleus. But 11 of 20 fresh assemblies of a molecule alone were still
called complete with the true size, and drew no warning without it. All of those had a nucleus of under four times the molecule's length.
