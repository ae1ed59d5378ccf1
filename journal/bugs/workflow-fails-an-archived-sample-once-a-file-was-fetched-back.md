# An archived sample failed for good once a file had been fetched back

**Found by.** An independent tester of panels, a model.

**How it showed.** One unchanged file was copied back for one run, and removed again.

**Cause.** The copy's inode took the place of the one that had been counted.

**Fix.** The receipt keeps what was counted. While other files are archived, a copy passes by its size, its time and both of its ends.

**Test.** `test_an_archived_sample_stays_finished_if_one_of_its_files_is_fetched_back`. It fails without the fix.

**Cost.** None.
