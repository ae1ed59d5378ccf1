# A matrix named its samples by the row numbers of R

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** A sheet from `write.table` gave samples called 1 and 2, with exit 0.

**Cause.** R writes no heading above the numbers, so each cell stood one column to the right. The names also named the tables' folders.

**Fix.** A row is refused if it has more cells than the header, and the cell after its folder names a folder too. A note beyond the header stays allowed.

**Test.** `numbers_of_rows_without_a_heading_are_not_taken_for_names`.

**Cost.** None.
