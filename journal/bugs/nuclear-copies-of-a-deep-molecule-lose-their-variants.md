# Cleaning removes the true variants of a plastid's copies in the nucleus (open)

**How it showed.** In `figures/nuclear-copies-of-a-deep-molecule-lose-their-variants`, a nucleus at 40x has ten pieces of 1.2 kb of a
plastid at 4,000x, each with one base of its own. None of those bases is in any file, and there is no warning. At `9a3407d` three were
missing. Pieces of 300 bases lost none. Pieces of 700 bases that were 0.3% to 3% apart lost up to 6% more of their own 31-mers than at `9a3407d`.

**Cause.** [The fix for deep molecules](deep-molecule-is-lost.md) brought this in. A bubble at a hundredth of the molecule's depth is within
what its errors are allowed to reach, so it is removed.

**What was tried.** Only to find where it happens. By its count, such a variant cannot be told from a frequent error, and
[a higher limit](deep-molecule-with-uneven-errors-is-lost.md) is wanted for those. The strands or the mates of its reads might tell. The fix stays, since
without it the whole molecule is lost from about 5,000x on.

**Test.** [Its script](../../tests/known/figures/nuclear-copies-of-a-deep-molecule-lose-their-variants.py) is expected to fail.
