# The second of two hosts publishes again after its serving job has succeeded (open)

**Found by.** A tester of [an earlier fix](serving-job-does-not-outlive-its-second-host.md).

**How it showed.** Two hosts share OUT, and the second is paused. The first publishes, is stopped and succeeds. The second wakes, replaces the files with equal ones, leaves a
`.serving-*` mark for good and exits with 75. No lookup is answered, and `check` still passes. Before that fix it exited with 0.

**Cause.** It may now publish alone, and the mark that it then makes hides the success from it.

**What was tried.** Nothing yet. It could look for a success before it publishes. The fix stays, since without it the loss of the first host costs the assembly.

**Test.** [Its script](../../tests/known/histories/second-host-marks-a-stopped-jobs-result-as-serving.sh) is expected to fail.
