# `--force` over kept state disowned the old `steps.tsv`

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** It stayed beside the new result, and the next `--force --steps` was refused for it.

**Cause.** An earlier result with the same id and contigs is replaced file by file, and nothing removed a file that the new one lacks.

**Fix.** Such files are set aside once the new receipt is in place.

**Test.** `a_result_of_kept_reads_replaces_every_file_of_the_last`.

**Cost.** A kill between those two steps still leaves the file.
