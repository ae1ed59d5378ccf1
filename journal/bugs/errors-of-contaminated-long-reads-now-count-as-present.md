# The errors of contaminated long reads counted as present

**Found by.** An independent tester of the fixes, a model.

**How it showed.** 30x of long reads with 1% errors and a tenth of thin contaminants got the threshold 1, and 1.2 million rows for 100 kb.

**Cause.** [The new rule](../thresholds-of-assemblies.md) took the contaminants' windows for an assembly's unique sequence. The rule before it had been right here.

**Fix.** Each window has a companion from elsewhere in its sequence. Unique sequence lies between repeats, whereas a contaminant's read has no deep k-mer anywhere.

**Test.** A case of `repeats_do_not_make_an_assembly_pass_for_reads_nor_errors_reads_for_an_assembly`.

**Cost.** The windows take 8 MB of the pool.
