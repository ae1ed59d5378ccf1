# A table without its receipt had an unchecked threshold

**Found by.** The developer of the panels, a model.

**How it showed.** A table was left without its receipt, and the threshold in its `run.json` gained a digit. `matrix` exited with 0, with 343 of 20,044 rows.

**Cause.** Only [the receipt](matrix-trusts-a-damaged-threshold-in-run-json.md) had a checksum of `run.json`, and tables that were copied without it must still open.

**Fix.** `run.json` has a `thresholds_checksum` of the numbers that no other file shows: the thresholds, the samples' sizes and `min_samples`.

**Test.** `a_damaged_threshold_is_refused_without_the_receipt_too`.

**Cost.** One more field, which earlier versions pass over.

**Tables of `4d8eec97`.** One that has lost its receipt has no checksum of its threshold. `matrix` uses such a threshold only if it leaves out none of the table's k-mers, or if `spectrum.tsv` gives the same.
Otherwise it refuses, and names `--min-count`. Damage that lowers it to the table's least count still passes, and loses no k-mer. `a_threshold_that_has_no_checksum_must_be_that_of_the_spectrum` tests this.
