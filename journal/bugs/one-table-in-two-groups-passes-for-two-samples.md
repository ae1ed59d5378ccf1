# One table in two groups passed for two samples

**Found by.** The developer of the panels, a model.

**How it showed.** A table was merged into two groups under two names. The matrix of the groups had it twice, though one sheet with both names is refused.

**Cause.** A matrix kept nothing by which its tables could be known.

**Fix.** Its `run.json` has `tables`, with a digest of each table's checksum and real path. One rule now serves sheets and groups. The checksum alone would refuse two accessions with equal plastids, and the path alone a folder that serves one sample after another.

**Test.** `one_table_is_not_two_samples_by_way_of_groups`.

**Cost.** One more field. The groups of `4d8eec97` lack it, so their receipts are asked, which name the tables of their own sheets. A copy of a table is another table, as it is within one sheet.

**What is left.** Without its receipt, an old group of a table has the very bytes of an old group of that table's copy, which is allowed. The receipt of an old group of groups names only those groups. They are asked in turn, as long as they are still there.
[A script](../../tests/known/panels/one-table-passes-in-two-old-groups.sh) is expected to fail.
