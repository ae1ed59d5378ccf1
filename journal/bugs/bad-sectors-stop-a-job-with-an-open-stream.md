# Two bad sectors stopped a job with an open stream for good

**Found by.** A tester of the core. It came with [an earlier fix](folder-whose-batches-could-not-be-read-is-still-deleted.md).

**How it showed.** Five nodes had acknowledged 32 batches, and were all started again. 512 bytes gave errors on two of them, or on one while another had an empty disk. The job paused and exited with 75 each time.

**Cause.** A node that had missed any byte counted as one without its folder, though three sound disks had every binding. And one bad sector hid all the rest of its file, since the search for the next header failed on it too.

**Fix.** A record whose header is sound is stepped over by its length, and hides no binding if it is a batch. [Any other gap](old-disk-and-unreadable-disk-let-other-reads-in.md) is still awaited, and the pause says how to give that folder up. Headers and bindings are a small part of a file.

**Test.** `bad_sectors_do_not_stop_a_job_with_an_open_stream`, which pauses without the fix.

**Independent check.** The original case of two bad sectors among five nodes now finishes with the right contigs. But the rule that excuses
a partly read disk goes by the latest manifest, and not by that disk's own. After a partition it let other reads replace 13 acknowledged
batches, where the job had waited before.

That rule [is gone](later-epoch-of-a-minority-hides-an-unread-folder.md).

**A later check.** The original case finishes with the right contigs, and so does one with a bad sector in the body of a batch. A single bad
sector in a header pauses a resumed job of two, three or five nodes, which used to finish. It goes on once the sector can be read or the
folder is removed.
