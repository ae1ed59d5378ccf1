# A node with a full disk deleted the acknowledged batches of the job that it had before

**How it showed.** A node of `--peers` came to a job with the folder of another of the same name, could not write its
manifest, and was left out. When the job succeeded, it deleted the folder.

**Cause.** A folder counted as spent if the command had used it, whatever its manifest said.

**Fix.** The node tells the clean-up which job has ended. Only a folder whose manifest is of that job is spent.

**Test.** `a_node_with_a_full_disk_keeps_the_batches_of_the_job_that_it_had_before`. Without the fix the batches are gone.

**Cost.** None.
