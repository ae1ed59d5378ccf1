# A restored stream job with a relative replaced a result without `--force`

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** Its state was restored from a time when the stream was empty, and the next sample was submitted. The first sample's contigs were replaced, with exit 0.

**Cause.** The id of such a result mixed the closings with a number that was new for each command. So any result of that job looked like that of an earlier command.

**Fix.** That number is gone, and so is the exception. The digest of the genomes tells what it stood for.

**Test.** `a_restored_job_with_a_relative_replaces_no_result_of_other_streamed_reads`.

**Cost.** A job of `714e4fe5` with a FASTA input that had published, and was serving or was killed before it had cleared away, needs `--force` after the upgrade.
