# A noisy, deep genome can still be cut beside a trace of other DNA, or get a false contig (open)

**Found by.** A developer, while sweeping [the fix for such samples](trace-of-other-dna-harms-a-small-deep-genome.md).

**How it showed.** A genome of 15 kb at 2,000x lies beside 60 kb at 12x. With 0.8% errors, it was cut in two in one of eight samples. With 0.5%, one of 65 had a false contig of 200 bases, with five errors. No warning says so.

**Cause.** The thresholds suit the thin DNA, so errors that two reads share are solid. The cut has not been traced. Five errors probably leave a contig too few of the molecule's words to be known for its echo.

**What was tried.** Nothing beyond that fix. What is left to try is to ask fewer words of an echo, which needs a sweep of thinly read copies of a plastid.

**Test.** [Its script](../../tests/known/figures/noisy-deep-genome-is-still-cut-beside-other-dna.py) is expected to fail.
