# A lane of Nanopore reads beside HiFi reads spoilt the contigs in silence

**Found by.** An independent tester of HiFi, a model, and an independent review of the design.

**How it showed.** Very long reads with 1% of errors made the contigs a third longer than the genome. Reads with 3% counted in the coverage, and took `low-coverage` away. Reads with 0.7% were assembled alone, though the message put the line at 0.5%.

**Cause.** Noise was judged on all long reads together, by a line that the message and the manual each gave otherwise.

**Fix.** Each lane is judged by the one line, and a noisy one is left out and named. [The decision](../roles-decided-once.md) has the figures. Noisy reads in the same file as HiFi reads [are dropped one by one](noisy-reads-in-the-file-of-hifi-reads-spoil-the-contigs.md).

**Test.** `a_lane_of_noisy_long_reads_is_left_out_beside_accurate_ones_and_is_named` and `reads_with_seven_errors_in_a_thousand_are_refused_as_the_manual_says`.

**Cost.** One more pass over the long reads, if they are in several files.
