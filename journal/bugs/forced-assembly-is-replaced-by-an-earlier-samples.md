# `assemble --force` replaced a finished assembly with an earlier sample's

**Found by.** A tester of the fix to [the choice of kept reads](evaluate-under-srun-takes-an-earlier-samples-kept-reads.md).

**How it showed.** Two samples were staged at one path and assembled under `srun` on different hosts, and only the first kept its state. With the file gone, the second's command was run again on the first's hosts.
It replaced the second's contigs with the first's, and deleted the first's reads.

**Cause.** Only the results beside evaluated assemblies were asked which reads a name meant, and not the result in the command's own OUT.

**Fix.** For `assemble`, the result that it would replace is asked, by [the same rule](evaluate-into-a-used-out-takes-the-last-samples-reads.md).

**Test.** `a_finished_assembly_is_not_replaced_by_that_of_an_earlier_samples_kept_reads`. Without the fix the command succeeds.

**Cost.** Kept reads whose file is gone cannot be assembled over the result of other reads with the same names. They need another OUT.

**Independent check.** The original case is now refused under `srun`. A sample's own kept reads were still assembled again over its result,
with files that had been touched or deleted, with streams, with parts and under `--peers`.
