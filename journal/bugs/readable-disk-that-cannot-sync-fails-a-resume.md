# A disk that can be read but not synced fails a resume (open)

**Found by.** An independent tester of the store and of coordination, a model.

**How it showed.** A job of three with an open stream was resumed while writes and syncs in one state folder gave EIO. All of it could be read, but the job paused, and exited with 75.

**Cause.** By reading, `open_to_read` syncs the parent folder and fails if that does, so the folder counts as unread.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/hosts/readable-disk-that-cannot-sync-fails-a-resume.py) is expected to fail.
