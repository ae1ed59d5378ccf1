# `evaluate` could use the last sample's kept reads if it named other paths than the assembly did

**Found by.** Two testers of [the fixes](evaluate-into-a-used-out-takes-the-last-samples-reads.md) to the choice of kept reads.

**How it showed.** Two samples were staged at one path, and each was assembled with a second file, but evaluated without it, into one OUT. The first evaluation kept its reads. The second's file was gone, so it used those, warned that it went on
with saved reads, and exited with 0 and a false QV. So it went if the paths were spelt otherwise, and under `--peers` if each node named its own file.

**Cause.** A result spoke for some reads only if it had the very same list of paths as the command.

**Fix.** Each saved source is held against the receipt by itself, by its checksum or its stamp. If the receipt says nothing of it, as when the path is spelt otherwise, the reads
are refused unless the user vouches for them. See [the record](../one-record.md).

**Test.** `kept_reads_are_held_against_an_assembly_that_was_made_of_further_files_or_other_paths`.
