# Under srun, `evaluate` never used the reads that an assembly had kept

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `slurm/evaluate-under-srun-ignores-the-kept-reads`: with the input gone, the evaluation failed.

**Cause.** A job of `srun` is known by its OUT, and an evaluation needs an OUT of its own.

**Fix.** A node's folder notes which `OUT/state` has the record of its lineage. A command with `--state-dir` whose own job
has not begun resumes the job in those folders, if that has succeeded, names the same reads and is still the current one
in that record.

**Test.** `a_command_with_another_out_uses_the_kept_reads_and_only_if_it_names_them`. Without the fix the tasks exit with 1.

**Cost.** None.

**Independent check.** The reviewers' script holds. No other case was tried.
