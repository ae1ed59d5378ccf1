# One long read made all errors of short reads present

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** 10x of short reads and one read of 5 kb got the threshold 1 under `--min-count 1`.

**Cause.** Any input with a sequence of over 512 bases and without a deep peak passed for an assembly of very short contigs.

**Fix.** It is reads if a fifth of its bases are in short sequences of one length, or under a tenth are in long ones.

**Test.** `a_few_long_reads_do_not_make_an_assembly_of_thin_short_ones`, and for the other side `an_assembly_of_very_short_contigs_is_still_one`.

**Cost.** An assembly with nine tenths of its bases in contigs of up to 512 passes for reads, as one with all of them did.

**Mended again.** An independent tester of the fixes, a model, showed that a scaffold with many alleles of one length passed for reads. Long scaffolds now decide first. Without any, such an assembly still passes for reads.
