# A state on a local disk of an unlisted kind was not moved

**Found by.** An independent tester of the time limit, a model.

**How it showed.** Each host's `--state-dir` was on a disk of its own that FUSE mounted. Nothing was moved, the tasks exited with 75, and other hosts found nothing.

**Cause.** Any filesystem that was not among nine kinds was taken for shared and lasting.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). Every state folder outside `OUT/state` is copied. Even one that all hosts share may be wiped with the allocation.

**Test.** `a_state_folder_on_any_filesystem_is_copied`.

**Cost.** A `--state-dir` on a lasting file server is copied too, if OUT has the room.
