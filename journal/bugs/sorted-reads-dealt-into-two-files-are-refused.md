# Sorted reads that were dealt into two files are refused (open)

**Found by.** An independent tester, at `34a2b893`.

**How it shows.** Sort the pairs of `simulate --profile plant --genome-size 300k --coverage 30 --duplicates 0.25` by sequence, and deal them in turn into two lanes, as `seqkit split2 -p 2` does. The job is refused, since they "have brought the same reads".
It is so with 12% of duplicates too, and not with 8%. The same reads pass if they are cut in the middle, and `a0476b4d` takes both.

**Likely cause.** `Splits::show_common_lane` expects independent lanes to split duplicates at random. Adjacent ones are split evenly, as a common lane's are.

No fix has been tried.
