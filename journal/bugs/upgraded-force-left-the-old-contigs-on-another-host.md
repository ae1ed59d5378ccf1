# After an upgrade, `--force` left the old build's contigs on another host

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** A kept job had its result on the second host. The new build published on the first, and the second exited with 0 beside 28 old contigs in place of 6.

**Cause.** Both results had the same id and the same digest of their reads.

**Fix.** That digest covers the build.

**Test.** `the_origin_of_results_differs_with_the_build_and_with_a_genome`. The case itself was run by hand with a build of `a0476b4d`.

**Cost.** None.
