# A later epoch on the losing side of a partition ended the wait for an unread folder

**Found by.** A tester of [the fix](old-disk-and-unreadable-disk-let-other-reads-in.md), which had caused it.

**How it showed.** Three of seven nodes were cut off, and raised their epoch with teams that never met. The other four acknowledged 13 batches. All were started again, three of the four with empty disks and one with read errors.
Other reads were assembled, with exit 0. So they were with two old disks beside the unreadable one, and if that had no manifest, in which case [the success deleted it](unread-folder-without-a-manifest-is-deleted.md).

**Cause.** A node that had not read all of its bindings was excused if two members of the last team had read theirs. Neither the last team nor the age of a disk is known for sure.

**Fix.** That exception is gone.

**Test.** `unread_batches_are_awaited_beside_two_old_disks_and_without_any_manifest`, in which the job does not pause without the fix.

**Changed tests.** `bad_sectors_do_not_stop_a_job_with_an_open_stream` came with that exception, and had a case for it, which is removed. The new test demands the opposite.

**Cost.** See the first fix.

**Independent check.** The original case on seven nodes now waits, also after a second start. The removed test case demanded the exception
that had let other reads in, and the new test demands the wait. The cost is real: one bad sector in a header now stops a resumed job with an
open stream, even a job of two nodes of which the sound one has run on.
