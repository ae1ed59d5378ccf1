# The assembly of a repetitive polyploid passed for reads

**Found by.** An independent tester of the answers, a model. `4d8eec97` had it right.

**How it showed.** A genome with 90% repeats and three subgenomes, in contigs of 50 kb, got a threshold of 2 to 4 under `--min-count 1`. The matrix had under a seventh of its k-mers, with no warning.

**Cause.** Its few windows without a repeat were spread over several depths, so that none had a 50th of all.

**Fix.** One such window in 200 is enough if its contig ends in a repeat, and it is unique or the contigs are over 30 kb. Without that repeat, the tester's Nanopore reads with 2% of a contaminant passed too, as `a_contaminant_makes_no_assembly_of_very_long_reads` now checks.
One in 100 with the very same depth is enough as well. What may still be either [is refused](../thresholds-of-assemblies.md#doubt).

**Test.** `a_polyploid_of_nearly_only_repeats_is_an_assembly`. The tester's three genomes keep all their k-mers. Of 60 fresh ones with 70 to 92% repeats, none passes for reads, where 6 did.

**Cost.** 4 of those 60 need `--min-count`, all in contigs of 5 kb or less.
