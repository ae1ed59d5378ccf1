# The workflow dropped a row whose first cell began with a hash

**Found by.** Three independent testers, all models: of panels, of public reports and of ordinary use.

**How it showed.** `#N/A` or `#12` in a first column of plots cost a sample or a lane, with exit 0.

**Cause.** Any first cell with a hash made a comment, whichever column it was.

**Fix.** Only a line that begins with `# ` is a comment, as for `matrix`. If it names reads and its first column is a further one, it is refused as unclear.

**Test.** `test_a_sheet_that_was_typed_or_sorted_loses_no_row`, on 1,000 drawn sheets. It fails without the fix.

**Cost.** A row that was left out as `#b,...` is now refused, and needs a space after the hash.
