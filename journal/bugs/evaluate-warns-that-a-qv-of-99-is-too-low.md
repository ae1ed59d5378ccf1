# `evaluate` warns that a QV of 99 is too low

**Found by.** An independent tester who followed the manual, a model.

**How it showed.** Contigs of 6x of HiFi had a QV of 99 by those reads, and a true one of about 40.

**Cause.** The warning looked only at the depth.

**Fix.** From a QV of 60 on, it says that the assembly is probably of those reads, so that its errors are not seen.

**Test.** `a_qv_of_99_by_thin_reads_is_not_called_too_low`.

**Cost.** None.
