# The batches of a gzip file that had failed its checksum were assembled once the file was mended

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A flipped bit was found only by the CRC at the file's end, after its batches had been saved. With the
file copied again, the same command exited with 0 and wrong counts (`inputs/reads-of-a-corrupt-gzip-are-kept`).

**Cause.** The mended file had the same size, ends and time. Reading it again passed over the saved batches without
comparing them.

**Fix.** Only its last batch shows that a compressed file has passed its checksum. If an unfinished one has a new stamp,
or no member has been reading it, its saved batches are compared with it first. If they differ, they are dropped and
made anew, and the job's other sources and streams stay.

**Test.** `the_reads_of_a_gzip_file_that_has_failed_its_checksum_are_not_used_once_it_is_mended`,
`a_gzip_file_that_is_mended_before_its_checksum_was_reached_is_read_anew` and
`what_was_misread_from_a_sound_gzip_file_is_not_kept_after_its_checksum_has_failed`. Without the fix, each gave results
that were not the reference's.

**Cost.** After a restart of the whole job, one node inflates the saved part of each unfinished compressed file once
more.

**Independent check.** In 51 trials, one random bit was flipped in a file of mates in gzip, gzip of many members or
zstd, on one to four nodes. It was mended with its size and time kept, and most resumptions were killed once. All gave
the reference's contigs and spectrum. [Misread batches returned with a late
holder](misread-batches-return-with-a-late-holder.md), which is mended. [A mending that changes the
size](mended-file-strands-a-streams-reads.md) blocked a job with a stream, which is mended too.
