# Two ditto marks swallow a row whose table is missing (open)

**Found by.** The developer of the panels, a model.

**How it showed.** Two rows of a sheet had a lone quote for a note, and the table of the second did not exist. `matrix` exited with 0 without that sample.

**Cause.** The marks make a well-formed cell of two lines. That is refused only if something in it exists as a file, or looks like one.

**What was tried.** [Three other rules](../rows-of-a-sheet.md) were weighed. Each misses the marks, or refuses notes that spreadsheets export.

**Test.** [The script](../../tests/known/panels/ditto-marks-swallow-a-row-whose-table-is-missing.sh) is expected to fail.
