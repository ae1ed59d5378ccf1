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

**Independent check.** By reading, no fault was found while the file is unfinished. But a complete source was not compared, so a misread batch might stand in for one whose two later copies are lost.

## Once the file is complete

**How it showed.** That suspicion was right. The job exited with 0 and a wrong spectrum.

**Cause.** The last batch was taken to show that all before it had passed the file's checksum, whichever reading they were of.

**Fix.** Once a compressed file is complete, every member records the checksum of its batches. A later team that holds others compares them with the file, and reads it anew if they differ. It pauses if the file is gone.
Without such a record, batches of several epochs are compared if no member has seen them being read.

| Other option | Why not |
|---|---|
| Compare whenever the batches are of several epochs | It inflates the file again after every loss and at every resume, and does nothing once the file is gone |
| Void all earlier batches when a reading begins | It would void sound ones whose file may be lost a moment later |
| A list of all digests on every node, as for a stream | It is megabytes for wheat, where the checksum has 16 bytes |

**Test.** `what_was_misread_from_a_gzip_file_does_not_stand_in_for_a_later_batch_that_is_lost`, which gets the wrong spectrum without the fix.

**Cost.** Segments have a new kind of record, of about 90 bytes for each compressed file. It carries the flag of a list too, so that earlier releases do not take it for a batch.

## A reader that dies before the checksum

**Found by.** The developer of the readers, a model, first by reading.

**How it showed.** One of two nodes misread a base, saved that batch on both, and was killed. The other read on, and exited with 0 and a wrong spectrum.

**Cause.** The second reading skipped the batches that were held. So the file's checksum covered its text, and not those batches.

**Fix.** A reading of a compressed file [makes each batch that it passes](../../crates/cluster/src/job/ingest/rereading.rs), and compares it with the one that is held. If they differ, all are made anew.
The last batch waits for those comparisons, and no reading resumes beyond one that was not made. A reading that only fills gaps goes on to the checksum, unless the file has passed that before.

| Other option | Why not |
|---|---|
| Compare the whole file afterwards | One node would inflate it again after every loss, and under churn might never finish |
| Replace only the batch that differs | A misread length shifts all later batches, and may leave one beyond the end |

**Test.** `what_was_misread_from_a_gzip_file_is_not_kept_if_its_reader_dies_before_the_checksum`, whose case gave the wrong spectrum without the fix, and
`gzip_never_gets_its_last_batch_while_another_that_is_held_differs_from_the_file`.

**Cost.** After a fault, the members exchange 8 bytes for each saved batch of an unfinished compressed file, and may read one superstep more.
