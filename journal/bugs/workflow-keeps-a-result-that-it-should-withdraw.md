# The workflow kept a column that it should have withdrawn

**Found by.** The developer of the panels, a model.

**How it showed.** After `-- matrix`, a run of `-- assemblies` refused a sample. The matrix kept it until the next merge.

**Cause.** The matrix was not among that run's goals.

**Fix.** The job that notes a refusal first renames `kmers.table` to `kmers.table.withdrawn`, if that has the sample. The next merge removes it. It is not deleted at once, since its tables may be gone.

**Test.** `test_a_matrix_is_withdrawn_when_one_of_its_samples_is_refused_later`.

**Cost.** There is no matrix from the refusal until the next merge.

**What is left.** Reads that are replaced and archived between two runs keep the table of the first reads. In one history the user moves `a.fq` to tape, and the table must stay. In the other they first overwrite `a.fq`, and it must go.
Both leave the same sheet, the same results and a folder without `a.fq`, whose time is that of the move. `test_reads_that_are_replaced_and_archived_between_two_runs_lose_their_table` is expected to fail.

**Tried.** To refuse a sample whose reads are gone, until the user vouches for them, makes that test pass. But it refuses every archived sample: five of the workflow's tests and three testers' scripts failed, among them a panel that `4d8eec97` had finished.
A user who forgot a replacement would vouch for it too. A hard link to each file would show one in place, but keeps the disk from being freed.
