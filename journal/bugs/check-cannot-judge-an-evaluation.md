# `check` cannot judge an evaluation (open)

**How it showed.** After a task was killed, srun reported a failure though the evaluation was whole, and `check` refused
it.

**Cause.** `check` takes only the arguments of `assemble`.

**What was tried.** Nothing yet. It needs `--assembly`, and must then compare those files too.

**Test.** [Its script](../../tests/known/slurm/check-cannot-judge-an-evaluation.sh) is expected to fail.
