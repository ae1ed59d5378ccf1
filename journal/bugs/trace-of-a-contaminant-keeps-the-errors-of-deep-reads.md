# A trace of a contaminant kept the errors of deep reads

**Found by.** An independent tester of the answers, a model. `4d8eec97` had it right.

**How it showed.** A sample at 60x had 3% of its reads from a contaminant at 2x. It got the threshold 2 and `low-coverage`, and up to 9% of its column were errors.

**Cause.** [Thin sequence](matrix-loses-every-gene-of-a-thinly-read-plant.md) counted once it had a sixth of the solid k-mers. At 60x, 3% of the reads are nearly two genomes.

**Fix.** It must also have a twelfth of the reads, or twice the solid k-mers with its singletons. A real nucleus has hundreds of times those of its plastid.

**Test.** `a_trace_of_a_contaminant_leaves_the_threshold_of_deep_reads_as_it_is`. The tester's script holds at 40, 60 and 100x, with 1% and 3%.
Two cases of `a_deep_plastid_does_not_set_the_threshold_of_a_thin_nucleus` were samples with 1% and 5% of thin reads, and so demanded this very bug. They now lie beyond each of the two lines.

**Cost.** Up to 4 of 50 thinly read genomes of 2 Mb lose their genes again. Those were only 200 kb, beside a plastid of 135 kb.

**What is left.** 60 kb at 1x beside 30 kb at 40x may be a nucleus and its plastid, or a contaminant and the genome. The same reads need two thresholds.
[A script](../../tests/known/panels/small-thin-nucleus-passes-for-a-contaminant.sh) is expected to fail.
