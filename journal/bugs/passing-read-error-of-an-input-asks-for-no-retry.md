# A passing read error of an input asks for no retry

**Found by.** An independent tester of the clients, a model.

**How it showed.** ESTALE or EIO gave exit 1 at a job's start and in `submit`, and 2 for a list.

**Cause.** The exit code did not look into an input's error, and did not know EIO.

**Fix.** It does both.

**Test.** `a_full_disk_is_worth_retrying_and_a_missing_file_is_not`.

**Cost.** None.
