# `thresh check` passed an earlier sample's contigs within one Slurm job

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In a loop over piped samples, the second failed and its check exited with 0
(`files/check-passes-an-earlier-sample-in-one-slurm-job`).

**Cause.** The id of the Slurm job vouched for reads that cannot be compared, although one Slurm job may assemble many
samples.

**Fix.** Only `--job-name` vouches for them. In case a name is used again, a command with `--force`
leaves a mark beside a result of its own name, which goes with that result. While it is there, the name vouches for nothing.

**Test.** `a_slurm_job_does_not_vouch_for_the_reads_of_a_pipe`. Without the fix, the check without a name passed.
`a_name_does_not_vouch_for_a_result_that_a_later_command_of_that_name_has_failed_to_replace`. Without the mark, the check
passed after the failure.

**Cost.** A forced job that fails leaves an empty hidden file beside a result of the same name.
A batch script that checks the result of a pipe, a stream or a file that is gone needs `--job-name`.

**Independent check.** The reviewers' case holds. Refusing after the very same command has failed is right, since
nothing tells which reads the check means. [It also refused after other
commands](check-fails-after-a-command-for-another-result.md), which is mended.
