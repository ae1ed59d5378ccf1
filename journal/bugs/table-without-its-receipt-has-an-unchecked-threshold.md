# A table without its receipt had an unchecked threshold

**Found by.** The developer of the panels, a model.

**How it showed.** A table was left without its receipt, and the threshold in its `run.json` gained a digit. `matrix` exited with 0, with 343 of 20,044 rows.

**Cause.** Only [the receipt](matrix-trusts-a-damaged-threshold-in-run-json.md) had a checksum of `run.json`, and tables that were copied without it must still open.

**Fix.** `run.json` has a `thresholds_checksum` of the numbers that no other file shows: the thresholds, the samples' sizes and `min_samples`.

**Test.** `a_damaged_threshold_is_refused_without_the_receipt_too`.

**Cost.** One more field, which earlier versions pass over.

**What is left.** A table of `4d8eec97` that has lost its receipt has no checksum of its threshold. Its spectrum cannot stand in: the threshold also depended on the lengths of the sequences, so a sound 1 and a 3 that has lost a bit look the same,
and the spectrum need not have been copied. To refuse such tables would refuse sound ones that users have stored. [A script](../../tests/known/panels/old-table-without-its-receipt-has-an-unchecked-threshold.sh) is expected to fail.
