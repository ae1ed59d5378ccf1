# A disk that can be read but not synced fails a resume

**Found by.** An independent tester of the store and of coordination, a model.

**How it showed.** A job of three with an open stream was resumed while writes and syncs in one state folder gave EIO. All of it could be read, but the job paused, and exited with 75.

**Cause.** `open_to_read` synced the parent folder and failed if that did, so the folder counted as unread.

**Fix.** It syncs nothing. The process that wrote the batches had synced that name before it acknowledged any.

The closing then waited for ever: the team counted that disk's copies, and the client rightly did not. Such a member now [gives the others its batches](open-stream-is-never-copied-from-hosts-whose-folders-are-gone.md).

**Test.** `a_disk_that_cannot_sync_is_read_and_makes_good_an_old_one` fails without either fix. Older tests had used this very bug to make a folder unreadable, so their fault now fails the reading of manifests too.

**Cost.** None.
