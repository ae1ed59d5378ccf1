# Two to four whole chromosomes are fused into one

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** 17 of 22 runs with folded chromosomes gave one scaffold, with weak joins.

**Cause.** The background of two stretches is read off the third chromosomes that both touch. Without enough of those it was the plain mean, which two telomeres exceed threefold.

**Fix.** With under five long scaffolds, any two stretches are taken for telomeres, as they were in a region. And an end that has a telomere among its bases gets no weak join. [The trials](../cuts-at-any-depth.md#few-chromosomes).

**Test.** `a_few_whole_chromosomes_stay_apart_even_without_telomeres`, `two_chromosomes_in_pieces_are_not_joined_at_their_telomeres` and `ends_with_telomeres_are_not_joined_however_they_touch`.

**Cost.** A small genome of under five chromosomes more often stays in pieces at an array. One more exchange, of 2 kB for each megabase.
