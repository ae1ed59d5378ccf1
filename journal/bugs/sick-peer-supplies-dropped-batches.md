# A peer with a full disk did not see which of its batches had been dropped

**Found by.** The developer of the record, a model, by reading.

**How it showed.** It was not seen in a job. Such a node would list the void batches of a mended file until a member told it of their dropping.

**Cause.** Two lists named the files that saved reads consist of, one for backups and one for sick disks. The second lacked the notes `dropped-*`.

**Fix.** Both ask `NodeFiles::is_of_saved_reads`.

**Test.** None of its own.

**Cost.** None.
