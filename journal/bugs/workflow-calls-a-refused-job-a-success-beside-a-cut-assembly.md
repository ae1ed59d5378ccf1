# The workflow called a refused job a success

**Found by.** An independent tester of panels, a model.

**How it showed.** `contigs.fa` was cut, and thresh refused to replace it under `--forcerun`. The workflow exited with 0.

**Cause.** Any refusal gave way to an earlier result of the same arguments, whose files were not looked at.

**Fix.** [The receipts now say what is done](../receipts-of-the-workflow.md). A refusal always fails its run.

**Test.** `test_a_refusal_to_replace_a_cut_assembly_is_no_success`. It fails without the fix.

**Cost.** None.
