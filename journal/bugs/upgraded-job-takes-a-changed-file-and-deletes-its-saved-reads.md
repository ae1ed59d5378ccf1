# An upgraded job takes a changed file

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** The middle of a file changed after `4f0f696` had saved it. The job dropped the saved reads, and assembled the changed file with exit 0.

**Cause.** Any difference from that release's batches was put down to its other rules of reading.

**Fix.** A file that differs is read again by those rules. The batches are made anew only if that gives them.

**Test.** `a_file_whose_middle_has_changed_since_the_first_release_saved_it_is_refused`.

**Cost.** One more reading of such a file.
