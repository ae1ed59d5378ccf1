# Some messages mislead (open)

**Found by.** The independent reader of the manual. None changed a contig.

| Command | What it says |
|---|---|
| `plan --nodes 1`, for 16 Gb at 13x | A `disk` of 313942M, and 364032M for `one host alone` |
| `plan --genome-size 16G`, with reads of a genome of 2 Mb | It goes by the reads, and does not say so |
| `assemble --genome-size 16G` | "estimated at 16 Gb", which is the user's own figure |
| `--long-reads` with two sound gzip files | That one "is damaged, unusually compressed or has very long records" |
| `--long-reads` with two files that share the names of reads | That they may be mates, with the code `unpaired-reads` |
| `evaluate` with two files of mates | "single reads in" them, as if pairing had failed |
| `count` with a gzip file that is cut off | "after 0 bytes of text", where `assemble` says 1,130,967 |

**Test.** None.
