# Noisy reads of a few kilobases with contaminants passed for an assembly

**Found by.** The developer of the panels, a model.

**How it showed.** Reads of 3 kb at 30x with 1% errors, a tenth of them of thin contaminants, were counted with `--min-count 1`. The matrix had 1,191,803 k-mers for a genome of 100 kb. `4d8eec97` was right here.

**Cause.** Sequences under 4.5 kb counted as an assembly if a 20th of their windows had no deep k-mer.

**Fix.** Such windows count as foreign if the spectrum has a main peak, and under a 30th of them have a deep k-mer at an end of their sequence. [The figures](../thresholds-of-assemblies.md#short-and-very-noisy-reads) show why.

**Test.** `noisy_reads_of_a_few_kilobases_are_no_assembly_though_they_have_contaminants`.

**Cost.** A very repetitive assembly can pass for reads if its unique stretches are dozens of times as long as its contigs.
