# A plasmid is taken for the errors of a deeper relative (open)

**Found by.** A tester of [the fix](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md) for frequent errors.

**How it showed.** A chromosome at 40x has a plasmid of 5 kb at 80x, and a relative of that, 2% apart, at 1,600x. In six samples, 24% to 45% of the rarer plasmid's 31-mers were in no contig, against at most 4% before db68c71c.
They were in short alternates, and there was no warning.

**Cause.** Two related circles have no outflow. So every branch of up to 8k k-mers with under a quarter of the other's depth was an echo, even with many differences and the depth of several copies.

**Test.** [Its script](../../tests/known/figures/plasmid-is-taken-for-the-errors-of-a-deeper-relative.py) is expected to fail.
