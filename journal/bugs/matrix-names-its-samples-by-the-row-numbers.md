# A matrix named its samples by the row numbers

**Found by.** An independent tester of public reports, a model.

**How it showed.** With the header `id,sample,table`, `kmers.names` had 1 and 2. With `sample,reads_dir,table`, the wrong folders were tried.

**Cause.** The first heading that fitted was taken.

**Fix.** `sample` and `table` outrank the other words. Two headings that fit equally are refused.

**Test.** `a_column_is_taken_only_if_no_other_fits_as_well`.

**Cost.** `accession,sample,table` now gives the names under `sample`, and `id,name,table` is refused.
