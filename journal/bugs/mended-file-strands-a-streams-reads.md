# A job with a stream could not go on once a file that was cut short had been mended

**Found by.** An independent check of an earlier fix.

**How it showed.** A job had a gzip file that was cut short, and a stream that was closed and acknowledged. It failed,
and advised copying the file again. With the whole file it was refused, since that "has changed"
(`inputs/mended-file-strands-a-streams-reads`). `--force` set the stream's reads aside. A file that was still growing when
the job began had the same effect.

**Cause.** A file's size and ends are part of its source's id, and the sources in a job's manifest never changed.

**Fix.** Before a job with a stream ends for a damaged or changed file, its manifest notes that it awaits mending. The note
goes once all files have been read. Until then, a resumption takes a changed file in place of its source, under a new id.
That holds for any of its files, since reading stops at the first damage. The file must begin with the same reads, or
else `--use-saved-pipes` must vouch for it, so that the next sample's file does not join this stream. A node that joins a
running job replaces nothing. Copies of the manifest need no new order: the replacement comes before the next epoch, and
the copy of the latest epoch wins. The id of the assembly now depends on those of the sources. `--force` does not start
afresh for such a file.

**Test.** Those in `mended_files.rs`, and `force_does_not_give_up_a_job_with_a_stream_because_its_damaged_file_has_been_mended`.
Without the fix, the mended file was refused, and `--force` began another job.

**Cost.** The manifest, the heartbeats and Raft's commands have a new field or kind. A mended file is read from its start.
A job that was killed before it had met the damage [was mended later](job-killed-before-the-damage-refuses-the-mended-file.md).

**Independent check.** The script that showed the bug holds. A gzip file with a wrong checksum failed a job with a pipe.
Another sample's file at that path was refused, and the mended one then gave the reference's contigs.
`a_plain_file_that_is_mended_in_its_middle_is_read_anew` was added for a file that keeps its size and ends, and passed as it
was.
