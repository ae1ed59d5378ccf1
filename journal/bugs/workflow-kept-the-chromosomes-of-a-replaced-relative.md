# The workflow kept the chromosomes of a relative that was replaced

**Found by.** An independent tester who used thresh as a researcher would, a model.

**How it showed.** After `reference.fa` was replaced, a new accession followed the new one, and the first still the old. The run exited with 0.

**Cause.** Only the files of the sheet had stamps.

**Fix.** So have those that the options name. A result of an earlier version has none for them. It counts as done unless such a file has changed since its job began, and its reads are still there.

**Test.** `test_an_assembly_is_done_again_if_a_file_of_its_options_is_replaced`.

**Cost.** For such a result, a `chmod` of the relative has the assemblies done once more, and a relative at a URL is not compared.
