# Some messages misled

**Found by.** The independent reader of the manual, and the last by the checker. None changed a contig.

**Cause.** Most said more than the program knew. The mends take words away, or name the figure that was really used.

| Command | What it said | What it says |
|---|---|---|
| `plan --nodes 1`, for 16 Gb at 13x | A `disk` of 313942M, and 364032M for `one host alone` | That the second is without `--nodes`. The host then runs several nodes, and keeps two copies |
| `plan --genome-size 16G`, with reads of a genome of 2 Mb | Only the coverage, which it had taken from the reads | The size that it goes by |
| `assemble --genome-size 16G` | "estimated at 16 Gb", which is the user's own figure | "given as 16 Gb" |
| `--long-reads` with two sound gzip files | A warning that one "is damaged, unusually compressed or has very long records" | Only that one node reads it. That node reports any real damage |
| `--long-reads` with two files that share the names of reads | That they may be mates, with the code `unpaired-reads` | Nothing |
| `evaluate` with two files of mates | "single reads in" them, as if pairing had failed | "reads in" them |
| `count` with a gzip file that is cut off | "after 0 bytes of text", which is where the failed slice began | "after 0 or more" |
| `assemble` on the state of `count --keep-state` | That the second file "is no longer named" | That it "is now paired differently" |

The last is still refused. `count` saves mates in separate batches, which cannot be paired afterwards.

**Tests.** `files_of_long_reads_are_never_taken_for_overlooked_mates` and `mates_that_a_count_has_kept_singly_are_refused_for_their_pairing`. The others are changes of wording.
