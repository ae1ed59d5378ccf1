# `-` is not standard input for `--list` and `query --fasta`

**Found by.** An independent tester of the clients, a model.

**How it showed.** Both said that there is no such file.

**Cause.** They did not resolve their paths as READS does.

**Fix.** They do.

**Test.** `a_descriptor_that_stands_within_its_file_is_refused_and_a_list_may_be_standard_input`.

**Cost.** None.
