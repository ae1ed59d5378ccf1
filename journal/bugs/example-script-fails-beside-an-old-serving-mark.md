# The example script failed a sound job beside an earlier job's mark

**Found by.** A tester of [the fix for a requeued serving job](requeued-serving-job-completes-without-serving.md), which had caused it.

**How it showed.** A serving job was cancelled, and `rm -r out/*` left its hidden mark. The next job succeeded, but Slurm said that it had failed.

**Cause.** A swap removed only the mark of the receipt that it found.

**Fix.** It removes those of all other jobs.

**Test.** `the_mark_of_a_serving_job_goes_with_the_next_assembly_even_if_its_result_has_been_removed`.

**Independent check.** The original case completed under a real Slurm. A serving job of three hosts kept exactly one mark through a forced
run from kept state, a lost host, a removed result and a restart, with and without `--parts`, and none after `stop`.
