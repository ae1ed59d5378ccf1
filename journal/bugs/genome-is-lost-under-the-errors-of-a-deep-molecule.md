# Nine tenths of a genome were lost when the errors of a deep molecule hid its peak

**Found by.** A developer, while sweeping [chains of errors](chains-of-errors-of-a-deep-molecule-make-contigs.md).

**How it showed.** Beside a circle of 12 kb at 4,000x, with 0.6% of errors that depend on the context, 11% to 14% of a genome of 132 kb at 30x was written, on each of four seeds. The size was estimated at
12 kb, and the only warning was that the contigs add up to too much.

**Cause.** The errors filled the valley below the genome, so the circle had the only peak. A sample with a deep peak was not taken again without the deep reads.

**Fix.** It is, and the first profile stays only if the other reads are next to nothing or have no peak.

**Test.** `a_genome_is_written_though_the_errors_of_a_deep_molecule_hide_its_peak` finds 23% without the fix.

**Cost.** A small genome that is itself read at over 500x can be passed over twice more before it is counted. That was not timed.

**Independent check.** A genome of 15 kb at about 2,000x was as whole as before when it was alone, unevenly read or beside a second
molecule. With 2% of reads from other DNA it was now cut, or had false contigs, in four samples with 0.5% of errors, though not with 0.3%. A
quarter of it was lost if it also came in two variants, which had not happened before the fix.
