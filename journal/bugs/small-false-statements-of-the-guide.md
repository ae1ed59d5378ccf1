# Five statements of the guide were false, and amounts that are too low were not labelled

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `figures/small-false-statements-of-the-guide` tried each on a small genome of repeats.

| Statement | Cause | Fix |
|---|---|---|
| A tenth of the reads given twice draws a warning | Errors that recur in repeats hid the sign in the spectrum | The sample also counts the k-mers that occur twice at the same place in equal reads |
| A deep contaminant is named | It needed 1 Mb | A smaller one is named if its contigs of 10 kb have a quarter of the reads. With less it cannot be told from an organelle, which the guide now says |
| Organelles are left out of the size | Only from ten copies on | Contigs with that flag are, from 2.5 copies on. Below that they may be repeats of two copies, and the guide says so |
| `circular` is `yes` for any loop | A loop of under 1,000 bases is usually a tandem repeat | The rule is sensible, and the guide now gives it |
| Any adapter in a pair is trimmed | The two adapters must begin alike, or mates in a tandem repeat would be cut | Likewise |

`evaluate`'s log and its `run.json` now say that the missing, duplicated and collapsed amounts are too low in a genome of repeats.

**Test.** Without the fix, `a_tenth_of_the_reads_given_twice_is_named_in_a_genome_of_repeats` got no warning,
`a_small_deep_contaminant_with_a_third_of_the_reads_is_named_and_left_out_of_the_size` one that blamed repeats, and
`an_organelle_of_a_few_copies_is_left_out_of_the_size` 530 kb for 440. Every test in `report/tests/evaluation.rs` checks the labels.

**Cost.** A sample with a quarter of its reads in one organelle that is not assembled as a circle now draws a warning.

**Changed tests.** The reviewers' script was adapted to the two corrected sentences: its circle has 1,200 bases, and its
adapters have a stem in common.

**Independent check.** The adapted script holds. Its check of the circle is stricter than before, since an absent circle now fails. Its adapters share only
the 8 bases that the guide asks for. Both corrected sentences describe sensible rules. The three other statements were not tried on further genomes.
