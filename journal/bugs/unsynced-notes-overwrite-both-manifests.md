# Two unsynced notes overwrote both manifests

**Found by.** An independent tester of recorded histories, a model, by reading.

**How it showed.** It was not seen on real processes. A node that ends writes up to three notes into its manifest, and syncs none. A power cut just then could tear both files, and its batches would be of no known job.

**Cause.** The two files took turns at every write, synced or not. The next process also began by overwriting the older file, though the newer might not have reached the disk.

**Fix.** The turn passes only with a sync, and a process first syncs the file that it has found.

**Test.** `notes_that_are_not_synced_leave_the_last_synced_manifest_alone`. The sync at the start has no test.

**Cost.** One more sync when a node resumes.
