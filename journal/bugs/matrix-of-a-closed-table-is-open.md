# The matrix of a closed table was open

**Found by.** An independent tester of the guards, a model.

**How it showed.** A colleague gave private reads a sample's name. `count` closed the table, and `matrix` published its k-mers with the mode 644.

**Cause.** The table lies in a folder of the user's own, so nobody else seemed to have chosen it.

**Fix.** A matrix is as closed as any table or group of the user's that is more closed than their umask makes it. A mark in the receipt would outlast the `chmod` by which a user shares the table.

**Test.** `a_matrix_is_as_closed_as_the_tables_of_such_reads`.

**Cost.** A table that the user has closed by hand, or made under a stricter umask, closes the matrix too. The log says so.
