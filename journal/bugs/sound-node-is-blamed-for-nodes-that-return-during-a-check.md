# A sound node was left out for two others that came back during the check of its links

**Found by.** The simulator, in seed 762677, in a build in which one message was a byte longer.

**How it showed.** Two nodes heard nothing for seven seconds. Just after that had ended, the leader left itself out, since it "cannot reach nodes 3-4".

**Cause.** Links are checked anew if one of their ends is silent when the results have come. These ends had been silent for most of the check, but were heard
again at its end, so its results stood.

**Fix.** Links are also checked anew if an end has come back from such a silence since the check was ordered.

**Test.** `a_link_is_checked_again_if_its_end_was_silent_until_just_before_the_result`. Without the fix a node is left out.

**Cost.** In that case the next team is formed one check later.

**Independent check.** This was checked only by reading the change, which found no fault.
