# A closed stream acknowledged other reads while the only node that knew it was left out

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 9003617, a team of two had all reads of a stream. One member's disk filled up, and the other came back empty. The next team was of that one and of
a node that had been away. It acknowledged a batch of other reads than had been acknowledged before. The closing's checksum would have kept those out of the contigs.

**Cause.** The rule of succession ends once a node that is heard has had all reads. But the demand that the next team knows the streams' bindings ended with it, even if that node
was left out.

**Fix.** That demand holds for every team of a job with streams. The job pauses, and so takes the unfit node back as a supplier.

**Test.** `a_closed_stream_takes_no_other_reads_while_the_only_node_that_knows_it_is_unfit` fails in all of its seeds without the fix.

**Cost.** Such a job pauses for a second, or for as long as that node can be in no team.

**Independent check.** In about 60 random runs with full disks, broken links, partitions, restarts and an empty disk, no client had other
reads acknowledged, and all contigs that were written were right. Four runs aimed at this case held too, but so did they without the fix, so
the original case was not reached on real processes.
