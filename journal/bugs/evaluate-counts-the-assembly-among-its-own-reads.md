# `evaluate` counted the assembly among its own reads

**Found by.** An independent tester of the clients and of `evaluate`, a model, on `4d8eec97`.

**How it showed.** `evaluate --assembly genome.fa.gz *.gz` gave a QV of 99 for a true 30, with exit 0 and no warning.

**Cause.** The reads were compared with each other, and the assemblies with each other. The assembly's k-mers counted as reads, and supported themselves.

**Fix.** An assembly that is the same file as any of the reads is refused, by the test that the reads use among themselves. A copy under another name is not noticed, nor is a second assembly that a
glob puts among the reads: FASTA may be reads.

**Test.** `what_is_no_assembly_is_refused_by_name`, which fails without the fix.

**Cost.** One more look at each path.
