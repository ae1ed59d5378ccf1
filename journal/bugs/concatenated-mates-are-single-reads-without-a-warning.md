# Concatenated mates were single reads without a warning

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A file made by `cat R1 R2` was assembled as single reads, and so were mates in two streams beside more pairs. Neither drew a warning.

**Cause.** Mates were looked for only among the first names of a command's own files. The report's warning needs most reads to be single, and a stream or a low N50.

**Fix.** An assembly [looks for mates by their bases](../finding-unpaired-mates.md), whatever has brought them, and warns with `unpaired-reads`. Every read counts once in either case, so only the length of the contigs suffers.

**Test.** `mates_among_single_reads_draw_a_warning_wherever_they_stand`.

**Cost.** If over a tenth of the reads are single without `--single`: one pass over the graph, and one over the lanes that have single reads.
