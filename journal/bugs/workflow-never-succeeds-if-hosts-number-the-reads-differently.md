# The workflow never succeeded if the hosts numbered the reads differently

**Found by.** An independent tester of the workflow under Slurm, a model. `4d8eec97` did not have it.

**How it showed.** The reads lay on a mount of FUSE that each host made for itself. Every run counted all samples, and then failed because "its inputs have changed".

**Cause.** A job stamped its reads with its own host's inodes, and Snakemake's host compared those with its own.

**Fix.** A job takes the inode and the time that Snakemake's host noted as the run began, if the size and the second agree. To drop the inode altogether would miss a replacement with the same size and time.

**Test.** `test_the_hosts_of_the_jobs_may_number_the_files_otherwise`.

**Cost.** A replacement with the same size and time during a run is noticed only as that run ends, which then fails.
