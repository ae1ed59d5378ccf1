# A node that is restarted on a full disk leaves its folder after a success (open)

**Found by.** [The audit](../audit-after-the-second-fixes.md).

**How it showed.** In 5 of 28 schedules with a full disk, all exited with 0, and one node's batches stayed. It warns of that, and the job is not revived.

**Cause.** [Such a node goes without its folder](sick-disk-at-the-start-fails-a-peers-job.md), so it does not know whose the batches are.

**What was tried.** Nothing yet. A disk that is only full could still be read, and deleting takes no room.

**Test.** [Its script](../../tests/known/histories/node-that-restarts-on-a-full-disk-leaves-its-folder.sh) is expected to fail.
