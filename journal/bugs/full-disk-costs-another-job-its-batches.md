# A node with a full disk deleted the acknowledged batches of the job that it had before

**Found by.** An independent check of an earlier fix.

**How it showed.** A node of `--peers` came to a job with the folder of another of the same name, could not write its
manifest, and was left out. When the job succeeded, it deleted the folder.

**Cause.** A folder counted as spent if the command had used it, whatever its manifest said.

**Fix.** The node tells the clean-up which job has ended. Only a folder whose manifest is of that job is spent.

**Test.** `a_node_with_a_full_disk_keeps_the_batches_of_the_job_that_it_had_before`. Without the fix the batches are gone.

**Cost.** None.

**Independent check.** It held with a real `tmpfs` that was filled to the last byte. The node had the folder of a first job,
and the second job of that name succeeded with the reference's contigs. The batches were unchanged, and the first job was
then resumed from them, after another host had lost its folder. A disk that is full from the start now keeps its node out of
the folder altogether, so only the test reaches the clean-up itself.
