# If OUT took over 48 s to sync, the job could never finish

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Each attempt was given up, whatever `--pause-limit` was (`disks/slow-sync-of-out-never-finishes`).

**Cause.** The limit on a sync depended only on the size of the drafts.

**Fix.** It is at least half of `--pause-limit`.

**Test.** `a_sync_may_take_longer_if_the_job_may_pause_for_longer` tests the limit itself, since a whole job takes a
minute. Without the fix the limit stays at 48 s.

**Cost.** A node whose sync hangs gives up after 60 s instead of 48 by default.

**Independent check.** The script holds: the job finished after 57 s. With the fix taken out, the test failed with a
limit of 48 s. The syncs of the small files and of the folder were not slowed.
