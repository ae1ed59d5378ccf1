# `plan` added the long reads to the size of the genome

**Found by.** An independent tester of the manual, a model.

**How it showed.** It named 4.1 Mb for 3 Mb.

**Cause.** All bases were divided by the coverage of the short reads.

**Fix.** Only the counted bases are. Long reads among READS still raise the coverage that it names.

**Test.** `long_reads_add_nothing_to_the_size_that_a_plan_names`, which fails with `4d8eec97`.

**Cost.** None.
