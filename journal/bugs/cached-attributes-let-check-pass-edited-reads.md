# Cached attributes let `check` pass edited reads

**Found by.** An independent tester of the operator's tools, a model, with a model of NFS.

**How it showed.** Another host rewrote the middle of the reads at the same size, and `check` passed the old contigs while the attributes were cached.

**Cause.** The stamp came from a look at the path. NFS asks its server only when a file is opened.

**Fix.** `Stamp::of` opens a plain file, and asks the descriptor.

**Test.** `cached_attributes_do_not_hide_an_edit_of_the_reads_from_the_check`. No real NFS was tried.

**Cost.** One more opening for each stamp.
