# The workflow dropped the samples above the header

**Found by.** An independent tester of panels, a model.

**How it showed.** A sheet was sorted with its header. The matrix of five samples was replaced by one of two, with exit 0.

**Cause.** All above the header counted as a title.

**Fix.** A row there that names reads is a sample. One with a name and some other text under a file's heading is refused by its line. [The rules of both sheets](../rows-of-a-sheet.md).

**Test.** `test_a_sheet_that_was_typed_or_sorted_loses_no_row`, on 1,000 drawn sheets. It fails without the fix.

**Cost.** A title that fills both the sample's and a file's column must now begin with `# `.
