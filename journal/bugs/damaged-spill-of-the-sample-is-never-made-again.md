# A damaged spill of the sample was never made again

**Found by.** A reviewer of the design, a model, by reading. An independent tester of recovery, a model, showed it on `4d8eec97`.

**How it showed.** One bit flipped in what a node had spilled during `sample`. Every later team read the same bytes, and a job of one or two nodes exited with 75.

**Cause.** After an error of its own, a node dropped what it remembered of the tables and the pairs. The sample's windows had since moved into the pool too, and were not on that list.

**Fix.** All that a node remembers in its pool is one struct, which is dropped whole. To drop the whole cache would have been shorter, but that also has the places at which reading has failed, and the key
under which `evaluate` has saved an assembly whose file may be gone.

**Test.** `a_sample_whose_spill_is_damaged_is_taken_again`. Without the fix its job exits with 75.

**Cost.** After an error of its own during `sample`, a node samples its batches again.
