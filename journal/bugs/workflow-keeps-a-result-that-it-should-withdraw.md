# The workflow kept a column that it should have withdrawn

**Found by.** The developer of the panels, a model.

**How it showed.** After `-- matrix`, a run of `-- assemblies` refused a sample. The matrix kept it until the next merge.

**Cause.** The matrix was not among that run's goals.

**Fix.** The job that notes a refusal first renames `kmers.table` to `kmers.table.withdrawn`, if that has the sample. The next merge removes it. It is not deleted at once, since its tables may be gone.

**Test.** `test_a_matrix_is_withdrawn_when_one_of_its_samples_is_refused_later`.

**Cost.** There is no matrix from the refusal until the next merge.

**What is left.** Reads that are replaced and archived between two runs keep the table of the first reads. In one history the user moves `a.fq` to tape, and the table must stay. In the other they first overwrite `a.fq`, and it must go.
Both leave the same sheet, the same results and a folder without `a.fq`, whose time is that of the move. `test_reads_that_are_replaced_and_archived_between_two_runs_lose_their_table` is expected to fail.
