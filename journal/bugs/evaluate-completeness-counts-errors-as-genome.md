*Its fix has been replaced by [evaluating with one test](../evaluating-by-one-test.md). Its tests remain.*

# `evaluate` called the true genome 20% complete if the reads were deep or noisy

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** The threshold fell to 2 without a warning, as did that of `--unitigs --min-count auto` (`figures/evaluate-completeness-counts-errors-as-genome`).

**Cause.** Two rules judged whether a spectrum has a peak. The threshold asked one, which failed where errors that recur in repeats outnumber the peak. The
warning asked the other.

**Fix.** One function, `peaks`, judges that for all, and counts the repeats beyond the valley for the genome. A chance rise on the slope of the errors is no
valley. `evaluate` takes the lowest point below the profile's depth, so it falls back exactly when it warns, and it also warns if the assembly is far deeper than the
peak. `--unitigs` warns when it falls back. It keeps the first valley, so as to drop no thin sequence.

**Test.** Without the fix, `the_errors_of_deep_and_noisy_reads_do_not_count_as_genome` got 19%, and `errors_that_recur_in_repeats_may_outnumber_the_peak` a threshold of 2.
`an_assembly_that_is_far_deeper_than_the_peak_gets_a_warning` and `unitigs_whose_threshold_has_no_valley_to_go_by_get_a_warning` got no warning.

**Cost.** A contaminant under about a fifth of the depth no longer counts against completeness, where the first valley counted it.

**Independent check.** A true hexaploid at 90x, with 1.2% errors that depend on the context, is 99.99% complete, against 14.5%. Three other
genomes kept their thresholds and their completeness. [The case of 20,000x](very-deep-reads-give-false-figures.md) was mended later.
