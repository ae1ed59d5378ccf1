# The workflow keeps a table or a column that it should withdraw (open)

**Found by.** The developer of the panels, a model.

**How it showed.** By reading. A sample whose reads are replaced and archived between two runs keeps the table of its old reads. And a matrix that exists keeps a sample that a later `-- assemblies` refuses, until the next run that merges.

**Cause.** The first leaves the same folder as reads that were only archived. In the second, the matrix is not among that run's goals.

**What was tried.** Nothing beyond [going by receipts](../receipts-of-the-workflow.md).

**Test.** None.
