# `evaluate --force` into a used OUT judged by the last sample's kept reads

**Found by.** A tester of the fix to [the choice of kept reads](evaluate-under-srun-takes-an-earlier-samples-kept-reads.md).

**How it showed.** One sample was evaluated with `--keep-state`. The next was staged at the same path, assembled and deleted. Its evaluation into the first one's OUT gave a QV of 3.7 in place of 99,
and `check` passed. So it went with and without `srun`.

**Cause.** Only a task of `srun` whose OUT had no record asked which job had made the assembly. Any other command took the state that had begun with its OUT.

**Fix.** Every command asks that before it takes up the state of a job that has succeeded, if a file is gone or it has a stream. If the assembly lies in the OUT of a job with the same name and the same names of reads, the kept job
must have made it, or have read the very same files, as their stamps show. Otherwise the command is refused. The rule is in `samples.rs`. At first that left out [an interrupted evaluation](interrupted-evaluation-lends-its-reads-to-the-next-sample.md) and [an assembly with another name](assembly-of-a-named-job-is-judged-by-the-last-samples-reads.md).

**Test.** `an_evaluation_into_a_used_out_does_not_take_the_last_samples_kept_reads`, with and without `srun`. Without the fix the evaluation succeeds.

**Cost.** The command is refused even if the right reads are kept too, and needs a new OUT. Reads that another job has kept of a stream, or of a file that was touched or copied in between, now serve only a copy of the assembly on one machine too.

**Independent check.** The original case is now refused, with and without `srun`, and so is its like under `--peers`, while a sample's own
kept files and streams still serve it. Another sample's reads still gave a QV of about 6 with exit 0 if the earlier evaluation had been
interrupted, or if the assembly had a `--job-name` that the evaluation lacked. Nor is the question asked under `--peers` if each node names
its own file.
