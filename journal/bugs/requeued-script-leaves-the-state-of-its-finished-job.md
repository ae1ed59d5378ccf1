# The example's batch script leaves the saved reads behind if it is requeued just after its job has published (open)

**Found by.** A reviewer, as [a small finding](../small-findings.md).

**How it showed.** The job was killed between publishing and clearing away. The requeued script exited with 0, and the result was whole, but the state folders stayed, though success is to leave none. They can be removed by hand.

**Cause.** A requeued script ends as soon as `thresh check` passes, and only the nodes clear their folders away.

**Why it is open.** The script cannot see the folders of other hosts. If it always ran the nodes again, one with `--force` would assemble anew, or [wait for a stream](forced-stream-job-that-was-killed-after-publishing-waits.md), after its job had finished. No fix was tried.

**Test.** [The script](../../tests/known/histories/requeued-script-leaves-the-state-of-its-finished-job.sh) is expected to fail.
