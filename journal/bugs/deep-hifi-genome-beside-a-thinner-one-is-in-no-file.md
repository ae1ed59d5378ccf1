# A deep genome beside a thinner one is in no file

**Found by.** An independent tester of the layout, a model.

**How it showed.** Of a genome at 160x beside a contaminant at 42x, 22% to 96% were in neither file.

**Cause.** The seeds took the thin genome for one copy. `remove_unanchored` then compared their copies with a depth that was the deep genome's own, and the second pass removed the same reads again.

**Fix.** The graph measures once which depth the seeds count as one copy (`Usual`). What the last pass removes is laid out as it is.

**Test.** `a_deep_genome_beside_a_thinner_one_is_in_the_contigs`.

**Cost.** Up to three more passes over the few reads that are left.
