# `--force` could not scaffold by a relative after Hi-C had failed

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** It was refused for the state of the failed job.

**Cause.** A guard for `matrix` refused any command without reads beside a job with reads.

**Fix.** `scaffold --force` replaces that job as any other. Hi-C that cannot be read again is kept. Under `--peers` the guard stays, since such a host would pass for a replacement.

**Test.** `force_goes_on_by_a_relative_where_hi_c_has_been_saved`.

**Cost.** None.
