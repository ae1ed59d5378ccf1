# A variant that is no more frequent than a deep molecule's usual errors is lost (open)

**This is open, as [a limit](../../tests/edge-cases/results.md#the-test-for-errors)** of [the one test for errors](../setting-aside.md). One of the five bases is still lost, and a sample without it can give the same reads. The rest of this entry describes the rules before that.

**Found by.** A developer, while mending other bugs.

**How it showed.** In `figures/variants-among-the-usual-errors-of-a-molecule-are-lost`, a nucleus at 40x has five pieces of a plastid at 50,000x,
each with one base of its own. Four of those bases were in no file, with no warning, as at `9a3407d`. With 0.2% errors, a fifth were lost at 20,000x
and at 30,000x.

**Cause.** At 50,000x each of the three errors at each base is in 33 reads, and the variant adds 40. A branch was kept as an alternate only
if it had over twice the count of a usual error.

**What was tried.** [Variants that stand out are kept](nuclear-copies-of-a-deep-molecule-lose-their-variants.md). With a limit that was lower for some samples,
hundreds of ordinary errors became alternates of a circle of 3 kb. Neither strands nor
mates can help, since even errors are on both strands too, and no pair reaches from such a base to the nucleus.

**A fix that was undone.** 4ceda1d4 kept a branch that exceeds the errors' mean by half a copy. Of twenty variants it wrote all beside 40x, against 6, and 10 beside 15x, against none.
But circles with no variants got 114 to 250 false alternates, against 0 to 6, and two tests had to allow those. It was undone together with
[the rest of that commit](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md), and the tests are as strict as before. A tester judged that this part does more good than harm.

**Fix, in part.** A branch is now also kept if its count is 4.5 standard deviations above the errors' mean. The deviation allows for the length of the branch, since a mean over many k-mers varies less than one count.
Nine fresh samples with ten variants each, at 20,000x to 50,000x beside 40x, gave these numbers.

| Limit | Variants lost, of 90 | False alternates |
|---|---|---|
| As before | 31 | 0 |
| 5 deviations | 24 | 0 |
| 4.5 deviations | 15 | 0 |
| 4 deviations | 9 | 3 |

Twelve circles without variants, at 3,000x to 20,000x, have 13 false alternates for 11. No lower limit is left to try that makes none.

Not all can be mended. One of the script's five bases is in 40 reads, while a mere error at another place is in 38, and no pair reaches from it to the nucleus. A sample without
that variant can give the very same reads. The [strands that the pairs now look at](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md) do not change that, since the variant and such an error are both on two.
So no fix is left to try.

**Test.** `a_faint_branch_is_a_minor_variant_if_chance_cannot_make_an_error_so_frequent` pins the limit, and fails without it.

**Cost.** Where errors are uneven, a few more of them are alternates. The rules of a round have two more numbers.
With uneven errors, a tester counted up to five times as many false alternates after db68c71c, which holds this fix and three others.

**Independent check.** Only the text of this entry changed. Variants at a twenty-fifth of a molecule's depth are all written, before and
now, but fainter ones were not tried.

[The script](../../tests/known/genomes/nuclear-variants-beside-a-deep-plastid-are-in-no-file.py) is expected to fail.

With the present test for errors, a chance of one in a thousand was tried for one in 100,000. The script's variant stays lost, and eight awkward samples have 2,117 false k-mers in a million among their alternates, for 1,003, and lose as many true ones.
