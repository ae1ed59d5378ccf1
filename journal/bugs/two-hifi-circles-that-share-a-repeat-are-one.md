# Two circles of one depth that share a long repeat are written as one (open)

**Found by.** An earlier tester, a model. It was a known issue.

**How it showed.** Circles of 95 and 115 kb with a repeat of 35 kb become one of 210 kb.

**Cause.** One circle with a direct repeat has the same reads. Plants' mitochondria are such, and recombine between the two forms.

**Tried.** Nothing, since no read tells the two apart. Molecules that are no deeper than the genome are not joined so.

`two_circles_of_one_depth_that_share_a_repeat_are_expected_to_be_one` is expected to fail.
