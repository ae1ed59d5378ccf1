# Sorted reads that were dealt into two files were refused

**Found by.** An independent tester, at `34a2b893`.

**How it shows.** Sort the pairs of `simulate --profile plant --genome-size 300k --coverage 30 --duplicates 0.25` by sequence, and deal them in turn into two lanes, as `seqkit split2 -p 2` does. The job is refused, since they "have brought the same reads".
It is so with 12% of duplicates too, and not with 8%. The same reads pass if they are cut in the middle, and `a0476b4d` takes both.

**Cause.** `Splits::show_common_lane` expects independent lanes to split duplicates at random. Adjacent ones are split evenly, as a common lane's are.

**Fix.** Even splits show no common lane if both signs of dealing are there:

- The copies of most fragments that are split two and two lie within 16 reads of each other, in both files.
- Fragments that are split two and one far outnumber those that only one file has twice. Let each file have a lane of its own of size a, beside a common one of size c, all of one library.
  Then (two and none) / (two and one) is a / 2c, and (one and none) / (one and one) is 2a / c. Lanes of other libraries raise the first ratio. Dealing leaves it near 0, so the bound is an eighth of the second.

| Other option | Why not |
|---|---|
| The first sign alone | Two files that were each joined with the same lane, and then sorted, would pass |
| The second alone | So would a common lane beside lanes of its library whose duplicates were removed |
| No fragment split two and none | Sorting by the first mate or by position puts other pairs between duplicates |

The new test showed a second cause. Both files have the duplicates in the same order, so eight pairs in a row that are all duplicates make a common row. With 25% of duplicates that is
one place in a million, and a job of the full size samples about as many rows. So a row in which every second read begins with the same two bases now goes on for 128 reads.

**Cost.** A common lane now passes if the first two cases of the table come together. Its counts and its order are then those of dealing. A common stretch of sorted reads shows only in batches of over 128 reads.

**Test.** `sorted_pairs_that_were_dealt_in_turn_are_told_from_a_common_lane_in_any_order`.
