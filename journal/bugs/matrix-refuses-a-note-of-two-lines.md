# `matrix` refused a note of two lines

**Found by.** Two independent testers, both models: of panels and of public reports.

**How it showed.** A spreadsheet's export with a line break in a note gave "a name or a folder is missing". So did a semicolon in the first row's note.

**Cause.** The text was split into lines before its quotes were parsed, and the first row alone chose the delimiter.

**Fix.** The `csv` crate parses the whole text once for each delimiter. The one that gives folders of tables is taken.

**Test.** `a_sheet_gives_the_same_rows_however_it_was_saved` now draws such notes. `a_sheet_that_was_typed_or_sorted_loses_no_row` guards against the stray quotes that this lets in.

**Cost.** None.
