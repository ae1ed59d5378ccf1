# The ends of linear molecules are in no file

**Found by.** A model that tried public reports about other assemblers on thresh.

**How it showed.** Each end lost 50 to 500 bases, unless it had a telomere of a known unit.

**Cause.** A contig ended at its last cut.

**Fix.** If most reads with that cut end within 1,000 bases of it, and they are four or more, their consensus is added.

**Test.** `a_linear_molecule_is_written_to_its_ends`.

**Cost.** An amplified library's adapter can stay at the very end of a molecule.
