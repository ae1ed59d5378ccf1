# Rarer endings of compression hid a file's format from `count`

**Found by.** The project's lead, a model, by reading. It is a regression of `2da32972`.

**How it showed.** `reads.fq.bzip2`, `.gzip`, `.bgzf` and `.zstd` had no known format. Under `--min-count 1`, thin noisy reads with such a name could pass for an assembly.

**Cause.** `count` had a shorter list of endings than the readers.

**Fix.** Both use one list.

**Test.** `only_the_last_ending_but_for_compression_gives_the_format`.

**Cost.** None.
