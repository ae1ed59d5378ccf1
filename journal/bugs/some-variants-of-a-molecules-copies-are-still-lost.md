# Some variants of a deep molecule's copies are still lost (open)

**Found by.** A developer, while trying to break [the earlier fixes](nuclear-copies-of-a-deep-molecule-lose-their-variants.md).

**How it showed.** In `figures/some-variants-of-a-molecules-copies-are-still-lost`, a nucleus at 40x has twenty pieces of a plastid at 4,000x, each with one base of its own.
Six of those are in no file, with no warning. So were three of six short indels in the copies of a plastid at 15,000x, beside 30x.

**Cause.** A variant that stays in the graph is written only if its mates extend it on both sides, and by chance those of one side may not reach back to it. And cleaning knows only the length and the count of a branch, so
it holds an indel to the limit for a substitution, although reads have far fewer of those.

**What was tried.** Letting one side suffice wrote all twenty, and raised a hexaploid's genome fraction from 84.1 to 85.7%. But an error that is on one strand has its mates on one side too, so
[a circle with frequent errors](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md) got 27 wrong contigs instead of none, and that was undone. To write such a variant as an alternate has not been tried, nor has telling indels from substitutions.

**Test.** [Its script](../../tests/known/figures/some-variants-of-a-molecules-copies-are-still-lost.py) is expected to fail.
