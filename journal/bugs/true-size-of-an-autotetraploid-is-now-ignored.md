# The true size of an autotetraploid was ignored

**Found by.** An independent tester of [the fix for sizes that fit no peak](size-that-fits-no-peak-still-changes-the-assembly.md), a model. That fix caused it.

**How it showed.** Four repeat-rich haplotypes of 75 kb, 1% apart, gave 304 kb of contigs with `--genome-size 75k`. `4d8eec97` gave 120 kb.

**Cause.** The limit of 2%, which keeps a hexaploid's subgenomes apart, also held for four copies. With repeats, these seem to differ by more.

**Fix.** If the size says four copies or more, the limit is 3% again. Five seeds give as many bases as with `4d8eec97`, to within 40. Also trying the depth of one copy fewer, under the old limit, gave 207 kb, and did not help two other seeds.

**Test.** `the_true_size_of_a_repeat_rich_autotetraploid_merges_its_haplotypes`, which fails without the fix.

**Cost.** Four subgenomes up to 3% apart can again be merged by the size of one.

**Two older causes.** Three of those five seeds still gave about 285 kb, as with `4d8eec97`. Four haplotypes have more alleles than the formula for two allows, so it gave its limit at both k. That read as no heterozygosity, and the graph was built again at k=127, where they share next to nothing.
Such a sample is now measured by how its deep k-mers fall with k. And at a small k, the second graph counted three copies where the first had counted four, and refused the size. A guess that gives the size now stands if nothing else does.
The test has all five seeds now, and fails without this. Ten fresh samples give 105 to 128 kb, of which six gave over 275 kb before. The two limits stay: at k=103 these haplotypes seem over 2% apart, like a hexaploid's subgenomes.
