# Two refusals named the wrong cause

**Found by.** An independent tester of the formats, a model.

**How it showed.** BAM without BGZF was told to come as a regular file, which it was. Peers that all named `part_1.fq` to `part_3.fq`, of which each host had one, were told that mates were missing.

**Cause.** The first message was written for pipes. The second was written for a resumed job, whereas a new job refuses any file that its host lacks.

**Fix.** The first names both causes, and how samtools mends the file. The second names the missing file, and says that each host names only those that it has.

**Test.** `a_refusal_says_what_is_wrong_with_bam_that_lacks_bgzf_and_with_the_files_of_other_hosts`.

**Cost.** None.

**Left as it is.** A peer whose own copy of a file is cut exits with 1 at its start, and the others wait for it until `--pause-limit`. Its file may hold other reads than theirs, so they cannot go on.
If it ended the job for all, one bad copy on a spare host would end a running job. As it is, the job goes on once that node is started with a whole file.
