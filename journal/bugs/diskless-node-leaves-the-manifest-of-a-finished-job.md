# A node that had joined without its state disk left the manifest of a finished job

**Found by.** The audit of what clients sent and got back.

**How it showed.** In seeds 68065 and 68288 of the audit. A node came back on a full disk, and all exited with 0. Once the
disk had room, the next job of that name resumed the finished one. In one run of three, all exited with 0 and the last
sample's contigs.

**Cause.** It came with [an earlier fix](sick-disk-at-the-start-fails-a-peers-job.md). Such a node deletes nothing, but
it acknowledged the news of the success, and so the others dropped their records of the end.

**Fix.** A node counts as informed only if it has recorded the end. That also covers a disk that fails later.

**Test.** `the_folder_of_a_node_that_could_not_use_it_at_the_end_does_not_revive_the_job`. Without the fix nobody keeps a
record.

**Cost.** One message has another form. After such a job the other nodes leave an empty file, until the next job of that
name has succeeded.

**Independent check.** A node came back on a full disk and the job succeeded, and both other nodes kept their records. Once the disk had
room, the next job of that name, with that node started first, gave the contigs of its own reads.
