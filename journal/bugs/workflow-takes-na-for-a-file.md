# The workflow took R's NA for a file

**Found by.** An independent tester of public reports, a model.

**How it showed.** A sheet from `write.csv` with no second mates was refused: "NA is in line 2 already".

**Cause.** `NA` was a file's name like any other.

**Fix.** It is an empty cell in the columns of files. A sample may still be called NA.

**Test.** `test_what_r_writes_for_an_empty_cell_is_no_file`. It fails without the fix.

**Cost.** A file of that name must be given as `./NA`.
