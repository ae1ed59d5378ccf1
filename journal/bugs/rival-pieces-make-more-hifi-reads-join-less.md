# More HiFi reads joined less

**Found by.** An independent tester of [the fix for duplications](long-reads-drop-copies-of-a-tandem-duplication.md), a model. That fix caused it.

**How it showed.** Single reads of 300 kb of `wheat` with 25x of HiFi reads gave 235 contigs and an NG50 of 19 kb. Before that fix they gave 7 and 100 kb.

**Cause.** Two reads passed for those of two copies if each had a piece that the other lacked, at about the same place. Among many short pieces, errors make two reads of one copy do that too.

**Fix.** Two pieces are no rivals if any read of that end has both.

| Rule | Contigs of that sample | False joins at 48 duplications |
|---|---|---|
| No rival pieces | 7 | 6 |
| **No read has both** | **7** | **0** |
| That, and each is in two reads | 7 | 2 |
| That, and each is among the two nearest | 7 | 1 |
| That, and they lie within 60 bases instead of 500 | 7 | 0 |

**Test.** `accurate_reads_join_many_short_contigs_though_each_read_misses_some`, which fails without the fix.

**Cost.** One look at the end's reads for each two pieces that could be rivals. It was not timed.
