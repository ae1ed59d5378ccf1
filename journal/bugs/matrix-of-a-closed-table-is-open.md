# The matrix of a closed table was open

**Found by.** An independent tester of the guards, a model.

**How it showed.** A colleague gave private reads a sample's name. `count` closed the table, and `matrix` published its k-mers with the mode 644.

**Cause.** The table lies in a folder of the user's own, so nobody else seemed to have chosen it.

**Fix.** What is made of a result of the user's is as closed as that, if it is more so than their umask makes it. A mark in the receipt would outlast the `chmod` by which a user shares the table.
At first only tables counted, and another tester, a model, read closed contigs by way of `count`. The rule is now in the guard that opens every input.

**Test.** `a_matrix_is_as_closed_as_the_tables_of_such_reads`, and the test after it.

**Cost.** A result that the user has closed by hand, or made under a stricter umask, counts too. The log says so.
