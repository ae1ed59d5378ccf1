# A haplotype in a bubble within a bubble is in no file

**Found by.** An independent tester of HiFi, a model.

**How it showed.** A tetraploid lost 200 to 320 kb of one haplotype, at 20x.

**Cause.** The graph was laid out twice, and nothing brought back what the second pass removed.

**Fix.** What is removed is laid out again until nothing is left. The fifth pass removes nothing.

**Test.** `a_bubble_within_a_bubble_loses_no_way`.

**Cost.** As for [the deep genome](deep-hifi-genome-beside-a-thinner-one-is-in-no-file.md).
