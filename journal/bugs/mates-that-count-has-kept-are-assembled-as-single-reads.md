# Mates that `count` has kept are assembled as single reads

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** `count` kept `s_1.fq` and `s_3.fq`, which were then deleted. `assemble` gave 513 contigs for the reference's 12.

**Cause.** The refusal covered only lanes that were still paired by name, and 1 is paired with 3 only by looking into the files.

**Fix.** It covers any two such files whose names allow them to be mates.

**Test.** `mates_that_a_count_has_kept_are_not_assembled_as_single_reads`.

**Cost.** Unrelated files with such names need `--single` once they are gone.
