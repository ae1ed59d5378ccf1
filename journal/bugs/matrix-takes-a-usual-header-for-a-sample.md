# `matrix` took a usual header for a sample

**Found by.** Two independent testers, both models: of public reports and of ordinary use.

**How it showed.** `Genotype,Table`, `SampleID,Table` and `#sample,table` gave "cannot read Table".

**Cause.** Only four words could head the names.

**Fix.** Breeders' words are known too. If a first row's folder cannot be read, the message says how to write a header. Taking any first row with `table` or `out` for a header would drop a sample whose folder of that name is missing.

**Test.** `a_sheet_gives_the_same_rows_however_it_was_saved` and `an_unknown_header_is_named_as_a_possible_cause`.

**Cost.** None.
