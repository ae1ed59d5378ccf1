# The second of two hosts published again after its serving job had succeeded

**Found by.** A tester of [an earlier fix](serving-job-does-not-outlive-its-second-host.md).

**How it showed.** Two hosts share OUT, and the second is paused. The first publishes, is stopped and succeeds. The second wakes, replaces the files with equal ones, leaves a
`.serving-*` mark for good and exits with 75. No lookup is answered, and `check` still passes. Before that fix it exited with 0.

**Cause.** It may now publish alone, and the mark that it then makes hides the success from it.

**Fix.** Only the first team to publish in an OUT makes the mark. A later one that finds the job's result there without it ends with that success, and changes nothing.

**Test.** `the_second_of_two_hosts_leaves_the_result_alone_if_the_first_has_been_stopped_meanwhile`. Without the fix the second host exits with 75.

**Independent check.** It held in a first run, with `--parts`, with `--force`, and where the first host died without a stop. The old bug
still showed if the job had been resumed after publishing, or was forced from kept state, which was reported.
