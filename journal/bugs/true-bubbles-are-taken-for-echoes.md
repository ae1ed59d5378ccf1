# Two kinds of bubble that must stay were removed as echoes

**Found by.** Two tests of the reference, after [the fix for a deep molecule's errors](errors-of-a-deep-molecule-still-make-short-contigs.md).

**How it showed.** In reads without any errors, a variant at the genome's depth beside a deep copy was no longer a contig. And a rare substitution in a deeply read genome no longer ended its contigs.

**Cause.** Echoes were looked for wherever anything was deep, even where the reads had no errors, or the deep sequence was the genome itself.

**Fix.** There are no echoes without errors, and a rare, lone substitution [at an ordinary depth](deep-genome-has-its-lone-errors-as-contigs-again.md) is left as cleaning has judged it.

**Test.** `a_credible_bubble_is_never_popped_however_deep_its_other_side` and `a_bubble_that_errors_in_a_deep_repeat_explain_is_not_written_and_stops_walks_unless_it_is_faint`, which are unchanged.

**Cost.** In reads that have errors, such a variant of a deep molecule is still written as an alternate, and not as a contig.

**Independent check.** The fix brings back wrong contigs for a deep genome that is read alone. Four of eight circles at 1,000x to 10,000x
with uneven errors got 17 to 209 contigs, with hundreds to thousands of wrong 31-mers, where the commit before gave one contig without any
for all eight.
