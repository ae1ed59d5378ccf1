# The orphans of an SRA run are taken for mates

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** Trimmomatic's `_1U` and `_2U` were paired, and refused as out of step.

**Cause.** `SRR1.1` and `SRR1.3` are named like mates, and one shared name was enough.

**Fix.** Files that are named like orphans are paired only if all their first names agree.

**Test.** `orphans_and_contigs_are_no_mates_though_they_share_a_name`.

**Cost.** None.
