# What only the short reads had was in no file beside HiFi reads

**Found by.** An independent tester of HiFi, a model. A smaller part was a known issue.

**How it showed.** With a tenth of the genome at 2x in the HiFi reads, up to 5% of it was in no file, though the pairs had it whole. No warning came.

**Cause.** A sample decided whether the short reads were needed, and took a stretch for present if one long read had it. Nothing looked at the finished contigs.

**Fix.** The short reads give a graph, whose k-mers become alternates if nothing written has them. [The decision](../roles-decided-once.md) has the figures.

**Test.** `a_plasmid_that_only_the_short_reads_have_is_among_the_alternates`.

**Cost.** Such a job takes nearly twice the CPU, and has many more short alternates. Leaving the short reads out gives the old time and the same contigs.
