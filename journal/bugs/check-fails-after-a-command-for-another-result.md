# `thresh check` refused a whole result after a command for another result had failed

**Found by.** An independent check of an earlier fix.

**How it showed.** The reads of a named job were gone. A forced command of that name with another k failed, or an
evaluation into the same OUT was refused. The check of the first command then failed for good.

**Cause.** Any forced command [marked a result of its name](check-passes-an-earlier-sample-in-one-slurm-job.md), even
one whose own check could never pass that result.

**Fix.** It does so only if the version, the options and the kind of result are the same too.

**Test.** `a_name_still_vouches_for_a_result_after_a_command_for_another_result_has_failed`. Without the fix the check
failed.

**Cost.** None.

**Independent check.** The reads of a named job were deleted. A forced command with another `--min-count` failed, and an
evaluation into that OUT was refused. The check of the first command still passed.
