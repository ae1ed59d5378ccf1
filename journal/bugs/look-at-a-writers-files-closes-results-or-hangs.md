# The look at the files of a pipe's writers closed public results, or hung

**Found by.** An independent tester of mounts and links, a model. It came of the fix that closes the results of private reads in a pipe.

**How it showed.** The user's own script had the mode 700 in the group's folder, and the results of public reads got 600. And if the script lay on a mount that hung, the job stood still for good.

**Cause.** Every file that a writer named or had open counted as an input, and reading waited for the walk to each.

**Fix.** Programs and plain text do not count. At first only what began like reads or a compressed file did, and another tester, a model, found that tar and zip had been left out. The look has a thread of its own, for which reading waits two seconds at most.
The search of `/proc` is not within those, since on a busy host the writers could end before they were found.

Adding those [brought two regressions](short-private-file-in-a-pipe-gets-open-results.md).

**Test.** `a_writers_own_script_closes_no_results_and_holds_nothing_up_if_it_hangs`.

**Cost.** Files behind one that hangs are not seen.
