# A job with a stream that was killed before it met the damage in a file refused the mended file

**Found by.** A developer, while making [an earlier fix](mended-file-strands-a-streams-reads.md).

**How it showed.** A file was cut short, the stream was closed, and all nodes were killed before they had read to the cut.
With the whole file, the job was refused, and the only advice was to give up the stream's reads.

**Cause.** Only damage that the job had met let a file be replaced.

**Fix.** A job with files and a stream admits a mended file from its start until it has had all of its reads. If it has met
no damage, nothing suggests a mending, so the file must both begin with the same reads and be vouched for by
`--use-saved-pipes`. The refusal says so.

**Test.** `a_job_that_was_killed_before_it_met_the_damage_takes_the_mended_file_if_that_is_asked_for`. Without the fix, the
refusal offered no such way.

**Cost.** A flag in the manifest has three values now. Such a job commits one more command, and writes its manifest once
more.

**Independent check.** A job was killed twelve times around the end of its reading and resumed with a longer file, and it either refused or
gave the reference's contigs. But the fix admits too much: a sound file that had been saved to its end, and was then shortened, was taken
for a mended one under `--use-saved-pipes`, with no warning.
