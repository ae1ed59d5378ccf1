# Concatenated mates are single reads without a warning (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A file made by `cat R1 R2` was assembled as single reads, and so were mates in two streams beside more pairs. Neither drew a warning.

**Cause.** Mates are looked for only among the first names of a command's own files. The report's warning needs most reads to be single, and a stream or a low N50.

**What was tried.** Nothing. The report could warn whenever over a tenth of the reads are unpaired without `--single`, but would then warn of merged reads too.

**Test.** [The script](../../tests/known/hosts/concatenated-mates-are-single-reads-without-a-warning.py) is expected to fail.
