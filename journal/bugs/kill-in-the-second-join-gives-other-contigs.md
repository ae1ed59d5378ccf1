# A fault in the second join of the pairs gave other contigs

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** With mate pairs among the pairs, a node that was killed while the contigs were made for the second
time changed the result, with exit 0. So did Ctrl-C and a resume (`disks/kill-in-the-second-join-gives-other-contigs`).

**Cause.** The passes of the second join were numbered on from those of the first. If the first had taken every pass, it
restored the second's as further passes of its own.

**Fix.** Each join has a store of passes with its own key, and the numbering is gone.

**Test.** `the_passes_without_the_mate_pairs_are_not_taken_for_passes_with_them`, which resumes from the state that a
kill leaves at three points. Without the fix the contigs differed.

**Cost.** None.

**Independent check.** The reviewers' nine kills all gave the reference's files. The fix was read, and nothing was
found.
