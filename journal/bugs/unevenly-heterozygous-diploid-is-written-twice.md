# A diploid that is unevenly 2% heterozygous is now written twice (open)

**How it showed.** In `figures/unevenly-heterozygous-diploid-is-written-twice`, a diploid of 300 kb gives 602 kb, with the warning of doubt. At
`9a3407d` it gave 318 kb. In [the sweep](../subgenomes-or-haplotypes.md#the-sweep), 2 of 18 diploids at 2% have the right size, against 11 before.

**Cause.** [The fix for uneven tetraploids](uneven-subgenomes-collapsed-silently.md) takes these reads for a tetraploid's.

**What was tried.** No default can serve both: an inbred tetraploid 2% apart has the very same reads, and the guide promises that its
subgenomes stay apart. The fix stays, since the old bug lost half of a genome in silence. All 16 wrong diploids of the sweep
had the warning, and the true `--genome-size` settled all 18.

**Test.** [Its script](../../tests/known/figures/unevenly-heterozygous-diploid-is-written-twice.py) is expected to fail.
