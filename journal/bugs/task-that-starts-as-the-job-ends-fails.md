# A task of `srun` that starts only as its job ends does not succeed with it (open)

**Found by.** The independent checker, in seeds 1402306 and 1402630. `19942741` fails the script too.

**How it showed.** The job had begun without a task, which started while the others were publishing. Their result was right, and they exited with 0.
In one seed the late task exited with 1, since OUT held a finished result. In the other it waited for `--pause-limit`, and exited with 75. That breaks P45. `srun` reports such a code, so a script must go by `thresh check`, as the example does.

**Cause.** The first task took its own step's result for that of an earlier job. The second was not traced.

**Why it is open.** It was found by the last check of this version, and needs a task that is as late as the whole job is long.

**Test.** [The script](../../tests/known/histories/task-that-starts-as-the-job-ends-fails.sh) has the first case, and is expected to fail.
