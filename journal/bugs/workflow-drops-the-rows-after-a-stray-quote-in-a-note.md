# A stray quote in a note swallowed the workflow's samples

**Found by.** Two independent testers, both models: of panels and of public reports.

**How it showed.** An unclosed quote, or two ditto marks, made the rows below part of a note. The workflow exited with 0 without them.

**Cause.** Line ends were looked for only in the columns that are used.

**Fix.** A quote that is open at the end is refused, and so is a cell of several lines that holds a separator and the name of a file. The parser's strict mode would miss the ditto marks, and refuse `"tall" type`.

**Test.** `test_a_sheet_that_was_typed_or_sorted_loses_no_row`, on 1,000 drawn sheets. It fails without the fix. It also found that the first fix missed a swallowed row whose tabs had been stripped.

**Cost.** A true note of several lines that lists files between separators is refused.
