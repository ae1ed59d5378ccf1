# `check` passed the old result after `--force` had failed for a missing assembly

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** The contigs were gone, `scaffold --force` exited with 1, and the job's name still vouched for the old scaffolds.

**Cause.** A missing assembly was refused before the command had noted that it gives the result up.

**Fix.** It is refused where missing reads are, once the records have been read.

**Test.** `a_name_vouches_for_no_result_that_force_has_failed_to_replace_for_want_of_the_assembly`.

**Cost.** None.
