# `matrix` dropped the row after a lost quote

**Found by.** An independent tester of the fixes, a model.

**How it showed.** In a sheet whose cells are all quoted, a note had lost its closing quote. The next sample was not in the matrix, with exit 0.

**Cause.** [Parsing the whole text](matrix-refuses-a-note-of-two-lines.md) brought this in. The next row's first quote closed the note, which so held no path, and that row became further cells.

**Fix.** In both sheets, a cell of several lines must end at its closing quote. A row of several lines may have no path beyond the header's columns.

**Test.** `a_lost_quote_loses_no_row` takes out each quote in turn, and so does its like for the workflow.

**Cost.** None.
