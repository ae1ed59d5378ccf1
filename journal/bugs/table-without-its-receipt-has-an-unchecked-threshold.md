# A table without its receipt has an unchecked threshold (open)

**Found by.** The developer of the panels, a model.

**How it showed.** A table was left without its receipt, and the threshold in its `run.json` gained a digit. `matrix` exited with 0, with 343 of 20,044 rows.

**Cause.** Only [the receipt](matrix-trusts-a-damaged-threshold-in-run-json.md) has a checksum of `run.json`, and tables that were copied without it must still open.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/panels/table-without-its-receipt-has-an-unchecked-threshold.sh) is expected to fail.
