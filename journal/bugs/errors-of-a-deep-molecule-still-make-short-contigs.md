# Errors of a deep and noisy molecule can still make short contigs (open)

**Found by.** A developer, while sweeping [the fix for chains of errors](chains-of-errors-of-a-deep-molecule-make-contigs.md).

**How it showed.** Four of twenty circles at 1,000x to 4,000x had one or two false contigs of 230 to 450 bases, with no warning. Their reads had 0.4% or 0.6% errors.

**Cause.** It has not been traced. They are probably errors whose deep branch is cut short by further errors, or that branch only off each other.

**What was tried.** Wider limits on the count of a chain removed few more, and lost true stretches.

**Test.** [Its script](../../tests/known/figures/errors-of-a-deep-molecule-still-make-short-contigs.py) is expected to fail.
