# A plasmid was taken for the errors of a deeper relative

**Fixed** by [setting aside, and cleaning by the one test](../setting-aside.md). From single reads, 96% of it is in the contigs instead of 72%, and the rest is in the alternates.
The test is `a_plasmid_is_written_from_single_reads_beside_a_deeper_relative`. The rest of this entry describes the rules before that.

**Found by.** A tester of [the fix](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md) for frequent errors.

**How it showed.** A chromosome at 40x has a plasmid of 5 kb at 80x, and a relative of that, 2% apart, at 1,600x. In six samples, 24% to 45% of the rarer plasmid's 31-mers were in no contig, against at most 4% before db68c71c.
They were in short alternates, and there was no warning.

**Cause.** Two related circles have no outflow. So every branch of up to 8k k-mers with under a quarter of the other's depth was an echo, even with many differences and the depth of several copies.

**Fix, in part.** A branch of over 2k k-mers is no frequent echo if it has the depth of a genome and at least a thirty-second of its source's count. The six samples now lack at most 4.3%.
In 26 circles with very uneven errors, at 900x to 12,000x, the numbers of contigs are as before, and none is wrong.

Beside a relative of 50 times its depth, 24% to 45% of the plasmid was still in no contig.

**Fix for pairs.** Such a branch now stays at any ratio, and the pairs [know a chain of errors by its strand](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md). Each row has four fresh samples, beside a chromosome at 40x.

| Plasmid, relative, distance | Share of the plasmid in no contig, before and now |
|---|---|
| 80x, 4,000x, 2% | 40%, 1.2% |
| 40x, 2,000x, 3% | 20%, 0% |
| 40x, 4,000x, 1% | 27%, 7% |

What the last row lacks is in the alternates. Those are lone differences, which are as faint as errors.

**What is left.** Without pairs nothing tells the strands, so the limit of a thirty-second stays. Eleven chains of errors had 2 to 3.1 times k k-mers, a thirty-second to a hundredth of the depth, and as many
words of their source as the plasmid's branches, so none of those tells the two apart. The limit also stays for a plasmid of one copy beside a genome of over about 70x, where a chain could pass for the end of a chromosome.
Only strands in the table of k-mers could mend that, which would change its format. That was not tried.

**Why the old bug was worse.** The plasmid's sequence is in the alternates, and none is lost or wrong. Without the limit and without the strands, 24 noisy circles got 13 wrong contigs instead of 1. Without db68c71c's rule altogether, four circles
of 60 kb had 65 wrong contigs.

**Test.** `a_plasmid_is_not_taken_for_the_errors_of_a_deeper_relative` fails without either fix. Without the second, 66% of its plasmid is in the contigs.

**Independent check.** The original case now lacks 4.3% of the plasmid. Only that was run.

**A later check.** Beside a relative of 40 times its depth, a fresh sample lacked 153 31-mers in the contigs instead of 3,021, and had no
more false ones there. Of eleven samples with a shallower relative, three had far more in the contigs, and one had 300 more of its 31-mers
in the alternates instead.

**A later check.** Four fresh plasmids at 50x, 2.5% from a relative at 2,500x, lacked 14% to 20% in the contigs, and now lack at most 0.6%.
No contig is wrong, and nothing is in no file. Single reads were not tried at this ratio.
