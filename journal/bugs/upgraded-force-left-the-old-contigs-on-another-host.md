# After an upgrade, `--force` left the old build's contigs on another host

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** A kept job had its result on the second host. The new build published on the first, and the second exited with 0 beside 28 old contigs in place of 6.

**Cause.** Both results had the same id and the same digest of their reads.

**Fix.** That digest covers the build.

**Test.** `no_host_keeps_what_another_build_has_made_of_the_kept_reads`.

**Cost.** None.
