# The true size of an autotetraploid is ignored (open)

**Found by.** An independent tester of the fixes to joins and guards, a model.

**How it showed.** Four haplotypes of 75 kb, 1% apart and rich in transposons, were given `--genome-size 75k`. It "fits no peak", and the contigs were 406% of the genome, where `4d8eec97` gives 160%.

**Cause.** By reading, `depth_for_size` lets three or four haplotypes differ no more than a guess does, and repeats use that up.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/sequence/true-size-of-an-autotetraploid-is-now-ignored.sh) is expected to fail.
