# A late publisher brought back the mark of a result that had been given up

**Found by.** A developer, while following a tester's suspicion.

**How it showed.** In a test of the swap, a forced command on kept state succeeded, and its result still counted as given up. `check`
then fails if it cannot compare the reads.

**Cause.** The new result has the id of the old. The mark waits in the publisher's private folder, and is put back when that is
cleared. If the publisher was paused, that came after the success had been noted.

**Fix.** Noting a success also deletes the marks that wait in private folders.

**Test.** `a_writer_that_wakes_after_a_success_does_not_bring_back_the_mark_of_a_result_that_was_given_up`.

**Independent check.** This was checked only by reading, which found no fault. The mark is removed both before and after the private folders
are cleared of it, so a writer cannot put it back in between.
