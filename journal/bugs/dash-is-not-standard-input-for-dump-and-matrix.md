# A dash was not standard input for `dump` and `matrix`

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** `--seqs -` and `--samples -` looked for a file of that name.

**Cause.** Neither path went through `lanes::absolute`.

**Fix.** Both do.

**Test.** `a_dash_is_standard_input_for_a_sheet_and_for_sequences`.

**Cost.** None.
