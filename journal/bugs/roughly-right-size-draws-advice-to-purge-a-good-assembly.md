# A roughly right size drew advice to purge a sound assembly

**Found by.** An independent tester of the manual, a model.

**How it showed.** A size that was a fifth too small gave the same contigs, and `large-assembly`.

**Cause.** The total was held against the given size as if that were exact.

**Fix.** The warning needs the total to be off from the measured size too, as far as that lies within a quarter of the given one. It names `--genome-size`.

**Test.** Part of `a_given_size_changes_the_contigs_only_if_it_is_said_to_fit_and_a_rough_one_draws_no_advice`, which fails with `4d8eec97`.

**Cost.** None.
