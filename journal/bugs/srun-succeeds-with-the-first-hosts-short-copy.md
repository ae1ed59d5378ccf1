# Under `srun`, the first host's short copy of a file won against those of all other hosts

**Found by.** A tester of the operator's tools.

**How it showed.** The reads were copied to one path on each host, and the first host's copy ended early. The tasks that had the whole file exited with 1. The others published the
contigs of a quarter of the reads, `check` passed on the first host, and the example script exited with 0.

**Cause.** A job whose nodes have one command is made of the inputs of the first. A node that saw others was refused, as if it were meant for another job.

**Fix.** In such a job, a node that sees other inputs ends the job, since nothing says which are meant. The error names the host and the file.

**Test.** `a_host_that_sees_other_reads_than_the_first_fails_the_whole_job`, in which two tasks succeed without the fix.

**Cost.** A job of `srun` that is resumed no longer goes on without a host whose copy is stale.

**Independent check.** Under a real Slurm the job failed and published nothing if the short copy was on the first host or on the last of
three, or if one read in the middle differed. With equal copies it gave the right contigs.
