# An array of three short units loses one, however deeply it is read (open in part)

**Found by.** An independent tester of the rules for ploidy and arrays, a model.

**How it showed.** At 80x, 22 of 40 arrays of three units of 180 bases were written with two. `4d8eec97` has 37.

**Cause.** The unitig of three copies is too short for an anchor. That across the border of two units has two copies, and only an anchor of more than two was kept from joining.

**A first fix, now undone.** No deep anchor whose reads disagree was joined. That left 2 to 6 of 40, and cost awkward samples a tenth of their NGA50.

**Fix.** There were [two causes](../arrays-and-contaminants.md#tandem-arrays). An anchor never got the mates that lie in its own next copy, and an array without an anchor was crossed although no read spans it. Of 720 arrays of three short units, 7 are now wrong, for 104.

**Test.** `arrays_whose_units_are_too_short_for_anchors_lose_none`. It replaces a test that allowed 9 wrong arrays of 40.

**Cost.** Of 166 arrays that were rightly crossed, 24 now end a contig. Deep anchors are sent more mates.

**A second finder.** An independent tester of the answers, a model, found 22 of 60 arrays wrong in an inbred sample with inserts of 550. The rule had been tuned at 400. Longer inserts carry all mates of the anchor across the units' border out of the array, so its reads agree.

**A second fix.** The search for a periodic stretch now goes on through a neighbour that has over 1.25 times the depth, and up to the greatest distance at which any extension finds that neighbour.
`arrays_lose_no_unit_though_the_inserts_are_longer_than_they_are` fails without it.

**A third fix.** In a heterozygous sample, the mates that skip a unit look like an allele with a deletion, and the shorter of two ways was taken. Of ways that differ by more than 94 bases, the longer is now taken, which is right whether the other is an allele or not.
`mates_that_skip_the_second_unit_of_an_array_are_not_taken_for_an_allele` fails without it.

The samples have 1,200 arrays of two to five units of 50 to 400 bases, with inserts of 400 to 700, at 20x to 60x. A third of them are 0.4% heterozygous.

| Rule | Wrong, inbred | Wrong, heterozygous | Rightly crossed | Why not |
|---|---|---|---|---|
| Before | 43 | 24 | 252 | |
| The second fix, from 1.4 times the depth | 2 | 22 | 250 | The new test still finds one of 90 |
| That, and no alleles in a tandem repeat | 2 | 13 | 239 | It cuts the real human contig |
| That, and always the longer way | 2 | 9 | 267 | Real heterozygous samples lose up to four fifths of their NGA50 |
| That, and the longer way from 50 bases on | 2 | 8 | 271 | An anchor that may be an error costs up to 94, and would be preferred |
| That, and the longer way from 90 on | 2 | 11 | 265 | |
| **From 1.25 times the depth, and from 94 bases on** | **1** | **11** | **258** | |

Heterozygous ordinary samples lose under 0.1% of their auNG. The rice hybrid has real long indels, and taking the longer allele of each cost it an eighth of its NG50.
No mate skips more than an insert, so beyond 1,200 bases the shorter way is taken again. `the_longer_way_is_taken_only_if_mates_can_have_skipped_the_difference` asks the rule itself.

| The longer way is taken | Wrong of 1,200 heterozygous arrays | Rice: NG50, kb | auNGA | NGA50 |
|---|---|---|---|---|
| Never | 61 | 110 | 75 | 45 |
| From 95 bases on | 39 | 98 | 65 | 42 |
| From 95 to 500 | 39 | 110 | 72 | 45 |
| **From 95 to 1,200** | **39** | **111** | **72** | **43** |

The figures of rice are means over four sets of reads, and over both parents as the reference. One NGA50 says little: under one rule it ranges from 32 to 53 kb.

**Still open.** The tester's samples now have 0 wrong arrays of 60 with inserts of 700, and 1 with 550, for 28 and 22. In the samples above, about one array in 800 loses a unit in an inbred sample, and one in 35 in a heterozygous one, mostly where a unit has an allele or under 94 bases. The case at 20x now passes.

**A fourth fix.** Overhangs have exact places, and none of them has the base by which misplaced mates leave an array. Within a tandem repeat, a base that only mates have now gives way to one that two overhangs have.
Of 200 heterozygous arrays of three to six units of 40 to 100 bases, 4 are wrong for 8, and 16 are rightly crossed as before. Doing so outside of tandem repeats too cuts the real human contig.
Stopping wherever only mates vote within an array leaves 2, but crosses 134 of 200 arrays of two units for 140. Those two have an allele within the array, which the graph itself leads out too early.

**A fifth fix.** [Two rules for an allele within the array](../chains-arrays-and-strains.md#tandem-arrays-of-a-heterozygous-sample) leave 2 of 900 wrong, for 19. `mates_that_leave_an_array_of_short_units_early_do_not_pass_for_an_allele` now allows none, and replaces the script.
