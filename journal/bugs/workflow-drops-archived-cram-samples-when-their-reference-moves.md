# The workflow dropped archived samples for want of a reference or a spectrum

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** The reference of archived CRAM got another path, or `spectrum.tsv` of an archived sample was deleted. The run exited with 1, and replaced the matrix by one without that sample.

**Cause.** The reference's path was among a result's inputs, and a result needed every file of its receipt.

**Fix.** The reference is no input, since thresh refuses a wrong one. A result whose reads are gone may lack its spectrum.

**Test.** `test_an_archived_sample_needs_neither_its_reference_nor_its_spectrum`.

**Cost.** None.

**Mended again.** An independent tester of the fixes, a model, showed that receipts from just before this fix no longer counted. A digest with the reference is accepted too. That has no test.
