# A client of a snapshot of OUT fed the original job

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** OUT was copied to a second filesystem, where its state folder had the same inode number, as in a snapshot. `submit -o` with the copy gave its reads to the job of the original, which published them with exit 0.

**Cause.** An equal inode number at another path was taken for another mount of the same folder.

**Fix.** Whoever writes the list of peers holds a lock beside it, and no snapshot has that. At another path, a client must see it held. The lock is named for the writer's path, so a job that is starting in the snapshot does not pass.
To compare devices would have worked only on the writer's host.

**Test.** `a_client_tells_a_snapshot_of_out_from_the_same_folder_at_another_path`. Without the fix, `submit` succeeded.

**Cost.** Where locks do not reach other hosts, a client needs the path that the job has, or its `--peers`, `--job-name` and `--secret-file`. The message says so.
