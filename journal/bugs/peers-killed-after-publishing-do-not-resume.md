# A job of `--peers` or `srun` that is killed just after publishing does not resume (open)

**How it showed.** In six of six schedules that the audit aimed at that moment, the same commands exited with 1 on the
publisher and with 75 elsewhere. The contigs were right, and the saved reads stayed.

**Cause.** [The fix for local jobs](killed-after-publishing-does-not-resume.md) compares the receipt with the saved job
before any node starts. One command of many cannot do that, since it does not know what the others name. An evaluation
is refused too.

**What was tried.** Nothing yet. The refusal would have to wait until the leader has adopted a job. Until then, `thresh
check` says whether OUT is the result.

**Test.** [Its script](../../tests/known/histories/peers-killed-after-publishing-do-not-resume.sh) is expected to fail.
