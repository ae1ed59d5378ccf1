# A very deep molecule is partly lost if the rate of errors depends strongly on the context (open)

**How it showed.** In `figures/deep-molecule-with-uneven-errors-is-lost`, a circle is read at 30,000x, and the rates of its errors vary
log-normally with σ = 1.5. The longest true contig has 59% of it, one contig is wrong, and there is a warning. With σ = 1 that script's circle was
whole on three seeds, but another at 20,000x had two wrong contigs beside it and no warning.

**Cause.** The most frequent errors exceed the limit below which cleaning takes a branch for an error of a deeper one.

**What was tried.** [A limit 2.5 times as high](deep-molecule-is-lost.md) mended the cases with σ = 1, but cost a hexaploid 0.7% of its genome,
because true variants of young transposons went too. The present limit
[already removes true variants](nuclear-copies-of-a-deep-molecule-lose-their-variants.md).

**Test.** [Its script](../../tests/known/figures/deep-molecule-with-uneven-errors-is-lost.py) is expected to fail.
