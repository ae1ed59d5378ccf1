# A node that may start no more threads panics (open)

**Found by.** [The audit](../audit-after-the-second-fixes.md).

**How it showed.** The machine ran out of process ids, and nodes exited with 101. So they do under `ulimit -u`. No result is wrong.

**Cause.** The standard library, rayon and tokio all panic if they cannot start a thread.

**What was tried.** Nothing yet. The hook for panics could know that error, name the limit and exit with 75.

**Test.** [Its script](../../tests/known/histories/no-more-threads-is-a-panic.sh) is expected to fail.
