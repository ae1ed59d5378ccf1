# A plasmid is taken for the errors of a deeper relative (open)

**Found by.** A tester of [the fix](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md) for frequent errors.

**How it showed.** A chromosome at 40x has a plasmid of 5 kb at 80x, and a relative of that, 2% apart, at 1,600x. In six samples, 24% to 45% of the rarer plasmid's 31-mers were in no contig, against at most 4% before db68c71c.
They were in short alternates, and there was no warning.

**Cause.** Two related circles have no outflow. So every branch of up to 8k k-mers with under a quarter of the other's depth was an echo, even with many differences and the depth of several copies.

**Fix, in part.** A branch of over 2k k-mers is no frequent echo if it has the depth of a genome and at least a thirty-second of its source's count. The six samples now lack at most 4.3%.
In 26 circles with very uneven errors, at 900x to 12,000x, the numbers of contigs are as before, and none is wrong.

**What is left.** Beside a relative of 50 times its depth, 24% to 45% of the plasmid is still in no contig. Without the limit of a thirty-second, 2 of 24 circles with very uneven errors got a wrong contig, from a chain
of errors with about a hundredth of the depth. Sparing every branch of over k k-mers made another wrong contig, and saved no more. The strands of the reads would tell the two apart, but the table of k-mers does not keep those.

**Test.** `a_plasmid_is_not_taken_for_the_errors_of_a_deeper_relative` fails without the fix. [The script](../../tests/known/figures/plasmid-is-taken-for-the-errors-of-a-deeper-relative.py) has the deeper relative, and is expected to fail.

**Independent check.** The original case now lacks 4.3% of the plasmid. Only that was run.
