# Thin DNA that resembles a deep plasmid was partly lost

**Fixed** by [setting aside, and cleaning by the one test](../setting-aside.md). Now 40 of 24,000 31-mers are in no file, instead of 496, and 121 beside an unrelated plasmid.
The test is `thin_dna_loses_next_to_nothing_beside_a_deep_relative`. The rest of this entry describes the rules before that.

**Found by.** A tester of [the fix for noisy plasmids](plasmid-of-a-few-copies-is-in-no-file.md), which has made it worse.

**How it showed.** DNA of 24 kb at 12x had twenty stretches that were 4% from a plasmid at 300x. Over six seeds, 1,756 of its 144,000 31-mers were in no file, against 1,028 before that fix, and next to none beside
an unrelated plasmid. A chromosome at 15x lost 4% to 5% beside a plasmid at 120x, both before and after. One at 20x or more lost nothing.

**Cause.** By reading, a short and thin branch of a deep molecule is taken for its errors, and the fix has widened the limits for that.

**What was tried.** Nothing yet. The fix stays, since the old bug was worse: noisy plasmids had 67% to 100% of their sequence in no contig, and ten times as many wrong contigs.
