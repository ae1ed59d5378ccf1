# Two ditto marks swallowed a row whose table was missing

**Found by.** The developer of the panels, a model.

**How it showed.** Two rows of a sheet had a lone quote for a note, and the table of the second did not exist. `matrix` exited with 0 without that sample. So did the workflow.

**Cause.** The marks make a well-formed cell of two lines. That was refused only if something in it existed as a file, or looked like one.

**Fix.** It is also refused if one of its quotes stands alone between two separators, and it holds as many separators as a row has. [Each sign alone](../rows-of-a-sheet.md) would refuse notes that spreadsheets export.

**Test.** `ditto_marks_hide_no_row_though_its_table_is_missing`, and its like in `test_sheet.py`.

**Cost.** A note of several lines with that many commas is refused if it begins with a comma or a line break, or ends with a comma. A last line break counted too at first, which refused pasted notes.
