# A folder that a cleaner has emptied gets its batches back, but no job resumes from it (open)

**How it showed.** In the independent check of [an earlier fix](deleted-batches-of-an-idle-job-go-unnoticed.md). All
files of one of two nodes were deleted, and it said that its batches were saved again. Then both nodes were killed, and
the other lost its disk. The first refused its own folder. With the marks left, and all else deleted on every node, a
new job began and took other reads for the stream. The old batches were set aside, with no manifest to resume them by.

**Cause.** The patrol writes the batches and bindings again, but not the manifest, the note or the folder's mark. The
node goes on counting as a copy.

**What was tried.** Nothing yet. The node would have to write those too, or say that it cannot and leave the team once
others have its batches.

**Test.** [Its script](../../tests/known/histories/emptied-folder-gets-its-batches-back-but-not-its-job.sh) is expected
to fail.
