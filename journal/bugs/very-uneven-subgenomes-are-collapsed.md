# Subgenomes over 2% apart are collapsed if their differences crowd into a small part of the genome (open)

**How it showed.** In `figures/very-uneven-subgenomes-are-collapsed`, a tetraploid of 600 kb, 2.1% apart, gives 308 kb, with the warning of doubt. At 10x and
0.4% heterozygous it gives 332 kb, and only the low coverage is named. A hexaploid of 600 kb, 2.5% apart and extremely uneven, gives 233 kb,
and the warning says that its copies are 0.24% apart. In the sweep, two such hexaploids were said to have a contaminant instead.

**Cause.** Such subgenomes share about 70% of their 31-mers or more, and the profile takes them for haplotypes.

**What was tried.** [The fix](uneven-subgenomes-collapsed-silently.md) measures the divergence by k-mers and by pairs of k-mers that differ
in one base. By both, and by the pairs that differ in two, the tetraploid
[equals the rice hybrid](../subgenomes-or-haplotypes.md#what-the-reads-cannot-decide), so a lower line would write that diploid twice. In the
sweep, the true `--genome-size` settled every sample from 1.3% on.

**Test.** [Its script](../../tests/known/figures/very-uneven-subgenomes-are-collapsed.py) is expected to fail.
