# Interleaved input is refused if its orphans come first

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** `cat pairs singles` passed, and `cat singles pairs` did not.

**Cause.** The first 100,000 records were judged by themselves.

**Fix.** Only the whole text is.

**Test.** `an_interleaved_text_may_begin_with_all_its_orphans`.

**Cost.** A file of single reads under `--interleaved` is refused only at its end.
