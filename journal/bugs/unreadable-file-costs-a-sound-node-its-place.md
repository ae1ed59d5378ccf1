# A file that lost its permissions cost a sound node its place

**Found by.** `a_file_that_no_node_can_read_any_more_pauses_the_job_without_epoch_after_epoch`, once, on a loaded machine.

**How it showed.** The job took six epochs where the test allows three, and left out a sound node. Its contigs were right.

**Cause.** `chmod` changes a file's stamp. The next inventory then failed to open the file, kept the old facts, and still listed the node as a reader.
A node that had been reading at that moment thus failed twice: once for the stamp, and once on opening the file. It was left out for that, and took its note of the failure along,
so the next reader failed too. On an idle machine the readers are mostly waiting when the test changes the file, and fail only once.

**Fix.** A node that cannot look at a file is not among its readers, and its error is in the message of the pause. The notes of failed places stay, since a bad block changes no stamp.

**Test.** `no_node_is_left_out_for_a_file_that_loses_its_permissions_while_it_is_read` holds the first reader at that moment. Without the fix it takes the same six epochs, and node 0 is left out.

**Changed tests.** Two tests demanded exactly two further epochs, one of which was spent on finding that the file could not be opened. The one that changes the file between epochs now allows one.
The other allows at most two, since a reader may report the change before the loss is noticed. Both now also demand that no other node is left out.

**Cost.** None. It saves an epoch.
