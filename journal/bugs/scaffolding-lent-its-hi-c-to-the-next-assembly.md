# An interrupted scaffolding lent its Hi-C to the next assembly

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** The Hi-C of one variety was saved and removed. `scaffold` of another variety into that OUT used it, exited with 0 and deleted it.

**Cause.** The assembly was part of a command's identity only for `evaluate`. So [the same bug](interrupted-evaluation-lends-its-reads-to-the-next-sample.md) came back with the new command.

**Fix.** It is so for both. An assembly in parts is known by its manifest. A relative is left out on purpose, since many samples share one.

**Test.** `the_saved_hi_c_of_one_assembly_orders_no_other_unasked`.

**Cost.** The record of an earlier release does not say which assembly its job had. If its Hi-C is gone, it needs `--use-saved-pipes` or its name.

**Independent check.** A model that tested the fix found that it had dropped the receipt in OUT, the only one that tells of the Hi-C. Saved Hi-C of another library then replaced finished scaffolds.
That receipt counts again, but speaks for the Hi-C only beside the same contigs. `nor_does_it_replace_the_scaffolds_of_other_hi_c` shows it.
