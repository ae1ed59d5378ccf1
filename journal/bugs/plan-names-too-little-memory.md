# `plan` named a memory that was refused, or that the graph of HiFi reads outgrew

**Found by.** An independent tester of sizes, a model.

**How it showed.** With a relative, `plan` named 83M and `assemble` asked for 86M. For a relative of 16 Gb that was 4G against 8.3G. With HiFi reads of 4 kb it named 68M, and the job ended after its overlaps and asked for 70M.

**Cause.** `plan` had its own copy of the sum, without the relative and the bases of Hi-C. It took the graph as a twelfth of the genome, which holds only for reads of about 15 kb.
The line for one host left the graph out.

**Fix.** `least_memory` gives the sum to both. The graph has each read that no other contains. A longer read contains one if it starts at any of as many places as it has more bases,
so the lengths of the sampled reads and the depth give the number that are left. Reads really contain each other by whole tokens, and deep ones are thinned, so this errs upwards.

**Test.** `the_least_memory_of_a_plan_with_a_relative_and_hi_c_is_accepted` and `a_plan_has_room_for_the_graph_of_short_and_even_hifi_reads`.

**Cost.** Plans for HiFi reads name up to a third more for the graph than it takes.
