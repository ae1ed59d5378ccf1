# Kept state with mate pairs served neither `evaluate` nor `--unitigs`

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Both were refused, since the library was "now paired differently"
(`state/kept-mate-pairs-cannot-be-evaluated`).

**Cause.** A command that pairs nothing took over the saved lane, but declared it as ordinary pairs.

**Fix.** It declares the lane as it was saved.

**Test.** `kept_mate_pairs_serve_unitigs_and_an_evaluation`. Without the fix, the second command was refused.

**Cost.** None.

**Independent check.** The reviewers' script holds. No further case was tried.
