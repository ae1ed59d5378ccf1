# An OUT that was restored wrote over the later manifests of the backups

**Found by.** An independent tester of Slurm sites, a model.

**How it showed.** OUT was rolled back to before a stream was closed. The same command waited for that stream, and from then on the backups could not resume the job either.

**Cause.** Only the batches of a backup were read and protected. The closing is in the manifest, which was copied from OUT whatever its age. The earlier test sent the stream again, and so missed that.

**Fix.** Before its node starts, a task takes the manifest of its backup if that is of the same job, and has a later epoch or more closings.

**Test.** `a_stream_stays_closed_though_out_is_rolled_back`.

**Cost.** None.
