# The rule for tandem arrays ended sound contigs

**Found by.** The test `quality::inbred_plant`, after [the fix for arrays](pairs-write-a-tandem-array-as-one-copy.md).

**How it showed.** The exact auNG was 27,976, under the floor of 28,000.

**Cause.** An anchor of over two copies was not joined to a neighbour of one. Some short anchors have that depth though their joins are sound.

**Fix.** An anchor of under 2k k-mers whose extension ends only for lack of reads needs over three copies. The exact auNG is 28,868, as without the rule. In 18 samples with 720 arrays of three to six units, 8 have a wrong length, both before and after.

| Not taken | What it gave |
|---|---|
| 2.5 copies for every anchor | An auNG of 27,985 |
| No limit where the reads agree | The same auNG as the fix, but 14 wrong arrays for 2, of 560 |
| Without the rule for plasmids, or that for anchors between units | No change |

**Test.** `quality::inbred_plant`, with its floor unchanged. The limits were chosen on its two samples.

**Cost.** None seen.
