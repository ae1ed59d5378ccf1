# An upgraded job was refused since its mates are now paired

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** An interrupted job of `a0476b4d` whose read names end in `_1:N:0:…` exited with 1, and advised restoring files that had not changed.

**Cause.** The old pairing was kept only if the reads could not be read anew, and a new job began only under `--force`.

**Fix.** If the job has the very same files and no others, and only the pairing by name differs, the command starts afresh and says so.

**Test.** `a_job_whose_mates_an_earlier_release_took_for_single_reads_starts_afresh`.

**Cost.** A job of `--peers` whose hosts name different files still needs `--force`, since one host cannot tell whether the others can read theirs again.
