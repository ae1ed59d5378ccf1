# Under srun, a success deleted the folder that the job could not read

**Found by.** A tester of the core.

**How it showed.** All tasks were started again, one with an old disk and one whose batches gave errors for a while. [Other reads were taken](old-disk-and-unreadable-disk-let-other-reads-in.md), all exited with 0, and the only copy of the
first reads was deleted. Under `--peers` [it stayed](folder-whose-batches-could-not-be-read-is-still-deleted.md).

**Cause.** Only the process of a node knew that it had not read its folder whole, and only that of `--peers` made use of it. A local job's launcher, another node on the same host and a later process of the same node knew nothing.

**Fix.** A node notes that in its folder before it joins a team. It takes the note back at the end of the job if one process has been in both the last team and the one that the folder had. Whoever clears the state away
sets a folder with that note aside. There is one way to clear it away now, for all launchers.

**Test.** `a_folder_that_could_not_be_read_outlasts_the_success_of_srun_and_of_a_local_job`, which also restarts the node. Without the fix the folder is gone.

**Changed tests.** That test first had a stream open, for which a job [now waits](later-epoch-of-a-minority-hides-an-unread-folder.md). It now closes both, and the job serves until it is stopped. Its cases and assertions are the same.

**Cost.** One synced write when a node meets such a folder. If the node is killed before the end, as those of a local job are, the folder is set aside even where it could have been deleted.

**Independent check.** The original case now pauses before it can take other reads. Under `--peers`, a folder that was unreadable for a
while was set aside after the success, also when its node had been restarted in between. Jobs with sound disks left no folder behind.

**A later check.** The old test was wrong, since it wanted a job with an open stream to go on without an unread folder, for which it must
now wait. The new one closes the streams first, and has the same demands in the same three cases. Its `stop` does not race with publishing,
since a serving job publishes first, as it did in 49 of 49 runs by hand.
