# The true size of an autotetraploid was ignored (open in part)

**Found by.** An independent tester of [the fix for sizes that fit no peak](size-that-fits-no-peak-still-changes-the-assembly.md), a model. That fix caused it.

**How it showed.** Four repeat-rich haplotypes of 75 kb, 1% apart, gave 304 kb of contigs with `--genome-size 75k`. `4d8eec97` gave 120 kb.

**Cause.** The limit of 2%, which keeps a hexaploid's subgenomes apart, also held for four copies. With repeats, these seem to differ by more.

**Fix.** If the size says four copies or more, the limit is 3% again. Five seeds give as many bases as with `4d8eec97`, to within 40. Also trying the depth of one copy fewer, under the old limit, gave 207 kb, and did not help two other seeds.

**Test.** `the_true_size_of_a_repeat_rich_autotetraploid_merges_its_haplotypes`, which fails without the fix.

**Cost.** Four subgenomes up to 3% apart can again be merged by the size of one.

**Still open.** Three of those five seeds give about 285 kb, as they do with `4d8eec97`. The size fits the first graph, but the second is built at k=127. There, the depth of two haplotypes seems to give the size, probably because long unitigs of one haplotype are not counted. No fix was tried. `an_autotetraploid_that_is_built_again_at_the_greatest_k_is_expected_to_fail_to_be_merged` shows it.
