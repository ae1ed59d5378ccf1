# Batches that were misread from a gzip file were assembled if their holder joined a later reading

**Found by.** An independent check of an earlier fix.

**How it showed.** A run misread one base and failed the file's checksum. In the next run, a node came back with those
batches while the file was being read again. The job exited with 0 and other contigs than the reference's.

**Cause.** Saved batches were compared with an unfinished compressed file only if no member at all had been reading it.

**Fix.** Members note the epoch since which they have seen the file being read. Batches of an earlier epoch, on a member
that has not seen that, are compared first.

**Test.** `what_was_misread_from_a_gzip_file_is_not_kept_when_its_holder_joins_a_later_reading`. Without the fix its
contigs differed from the reference's.

**Cost.** If a node with batches of an earlier run joins while a compressed file is being read, the saved part is
inflated once more.

**Independent check.** By reading only, and no fault was found while the file is unfinished. A source that is complete
is not compared on this ground. Whether a misread batch can then stand in for one whose two later copies are both lost
was not tried.
